# A moved and deleted database is live again in the usage by database

- **Promise:** U9, U2
- **State:** open
- **Test:** `OverrideTest.aDatabaseThatWasDeletedOnALostShardStaysDeletedInTheUsage`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. The organization's total is right.

**Cause.** The source's ended stay keeps its sizes until a later one is heard of, and only the target's says that the database was deleted. A restore or an override can lose that one.
