# One tenant's long read makes a clean stop end its neighbours' streams

- **Promise:** D18, D20, S15
- **State:** open
- **Test:** `e2e/known/streams4-long-read-spoils-clean-stop.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is what is left of [streams at a clean stop](streams-clean-stop-stored-sql.md).

With a read of 10 s on an open stream, SIGTERM cost another account its streams with stored SQL and its open transaction.

**Cause.** The read counts as half done, so the preparation waits for it. After 3.5 s the leader goes without having sent the streams.

**To try.** A leader that is stopping drains and sends in its last 1.5 s, whatever is half done.
