# A restore in place has a long script run again with too little time

- **Promise:** C22, D9
- **State:** open
- **Test:** `e2e/known/core4-restore-tears-script.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is new with [the wait of queries for a restore](record-restore-refuses-queries.md).

A script that fits its time limit got `SQLITE_INTERRUPT`, with 8 of 10 statements applied on top of the restored content.

**Cause.** `Leadership.putToSleep` stops the object with `FENCED`, and the edge sends the script again under its first deadline.

**To try.** Give 503 to a request that has run for long and committed nothing, as before.
