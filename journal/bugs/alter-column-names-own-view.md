# `ALTER COLUMN` showed listeners a view of Flotilla's own

- **Promise:** a commit's notice names the app's tables
- **State:** fixed
- **Test:** the `ALTER COLUMN` case of `CommitNoticesTest.eachCommitNamesItsTables`, which had expected the wrong name
- **Cost:** none

**Found by** the lead. Listeners heard of a table `flotilla: the schema has changed`.

**Cause.** `ALTER COLUMN` makes and drops that view to raise the schema's version. SQLite's authorizer reports a dropped view as a delete from it.

**Fix.** `WrittenTables` leaves that name out, as it does SQLite's own. A table of the app's with the name would be left out too, but it already makes `ALTER COLUMN` fail.
