# A database's first listener got a reset in place of a change of the schema

- **Promise:** an event names the tables that have changed
- **State:** fixed
- **Test:** `CommitNoticesTest.aChangeOfTheSchemaThatIsInTheLogWhenTheFirstListenerComesNamesItsTable`
- **Cost:** every commit that changes the schema reads it twice, also with no listener. Not measured.

**Found by** the author of live updates, who noted it in the manual.

**Cause.** `RedefinedTables` read the schema only if somebody listened, and the first listener can come between that and the commit's being applied.

**Fix.** It always reads the schema.
