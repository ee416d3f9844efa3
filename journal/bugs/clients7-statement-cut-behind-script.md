# A drain cut off a long statement that began while it waited for a script

- **Promise:** D9, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.soIsOneThatBeginsWhileScriptsAreWaitedFor`
- **Cost:** with long scripts and long statements in one shard, a planned change of leader can come minutes later

An independent test of clients found it. A `SELECT` of 24 s, begun 4 s into a drain that waited for a script, got 503.

**Cause.** [The wait for long statements](record5-long-statement-rerun-at-drain.md) came once, first. The waits for scripts then let new ones in, and nothing looked again.

**Fix.** The hand-over looks before each time that it holds the whole shard. If it is holding slow databases then, it lets them go and waits with nothing held.
So that it ends, it stops looking once a whole wait has found no gap, or after six times `request_millis`. Both cases of the test failed without the fix. Only the finder ran the script before it.
