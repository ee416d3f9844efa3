# Events' ids told a token for tables how many commits the database had

- **Promise:** a token for tables learns nothing of other tables
- **State:** fixed
- **Test:** "gives a token for tables ids that tell nothing" in `e2e/src/changes.test.ts`
- **Cost:** one HMAC for each such event, from level 5 on. Not measured.

**Found by** the author of live updates, who noted it in the manual.

**Cause.** An event's id was the content id, which begins with the database's version.

**Fix.** `EventIds` masks it with a keyed hash of a random number, so no two ids can be compared. Any edge with the same secret can go on from one.
