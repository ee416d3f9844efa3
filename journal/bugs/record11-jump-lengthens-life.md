# A database that is created under a fast sequencer expires late

- **Promise:** C24, F2
- **State:** open
- **Test:** `BirthTimeTest.andItDatesAnExpiryByThemToo`, expected to fail
- **Cost:** none

An independent test of the fixes for clocks put the sequencer's clock 11 h ahead, created a database with an `expiration` of 5 s, and put the clock right. Its `expires_at` was 11 h later, and it still answered.

**Cause.** `Databases.expiryAfter` reads the sequencer's own clock, and not the compared one that dates the birth.

**Not tried,** as it was found after the last fix. `hasExpired` would have to read the compared clock too, or a slow sequencer would make it late instead.
