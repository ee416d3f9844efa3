# Requests whose writes began with WITH put a drain off for as long as they came

- **Promise:** O4, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.writesThatBeginWithWithAreHeldBackLikeOthers`
- **Cost:** at a hand-over, a read with another statement after one that begins with `WITH` is held back like a script

An independent check of clients' records found it. The host still led its shard 120 s into the drain.

**Cause.** A guess that was made for choosing a snapshot takes each statement that begins with `WITH` for a read. The hand-over never holds what looks like a read, but waits for it once it has published a commit.

**Fix.** A request with any statement after one that begins with `WITH` is not simple. A last one commits together with the answer, as a single statement does. The test failed without the fix.

**Set aside.** Only holding such requests back. One that was already running would not be sent back, and could publish a commit as the leader went.
