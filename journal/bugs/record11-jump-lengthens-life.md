# A database that is created under a fast sequencer expires late

- **Promise:** C24, F2
- **State:** fixed
- **Test:** `BirthTimeTest.andItDatesAnExpiryByThemToo`
- **Cost:** none

An independent test of the fixes for clocks put the sequencer's clock 11 h ahead, created a database with an `expiration` of 5 s, and put the clock right. Its `expires_at` was 11 h later, and it still answered.

**Cause.** `Databases.expiryAfter` reads the sequencer's own clock, and not the compared one that dates the birth.

**Fix.** It reads the compared clock, and a change of the expiration waits for a jump to be compared, as a create does. `hasExpired` reads that clock too, or a slow sequencer would make it late instead.
