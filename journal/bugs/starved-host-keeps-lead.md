# A host that had lost half of its CPU kept its shards

- **Promise:** F8
- **State:** partly fixed
- **Test:** `StarvationTest` and `CpuShareTest`
- **Cost:** A host has one more thread, which wakes 20 times a second and reads `/proc/stat` once. Not timed.

The developer who ran [forty sites](../thousand-nodes.md) saw queries wait for seconds on machines whose other guests took half of their CPU.
Three real hosts of one core each repeated it. One led databases that needed three quarters of its core, and then had to share that with a busy loop. Their median wait rose from 27 ms to 12 s in 40 s, and no shard moved.

**Cause.** Only a slow disk made a leader give way.

**Fix.** A shard's home member [hands over](../starved-hosts.md) when it has lost much of its CPU, its queries wait, and a follower is clearly better off. Heartbeats' replies carry the follower's share from level 5.

**Not shown on real processes.** In five runs with the fix, queries waited for seconds and no shard moved. Three of them logged the shares: the starved host measured about 50% and waits of seconds, but its followers had 16 to 89%, and never 80% for long.
Other work was using their cores then. So the measuring has been seen to work, and the hand-over only in the unit test. It needs a run on a quiet machine.

**Left.** A leader that is not the home member does not give way. Nor does a host before its workers are all taken or its loop has a queue, since only then do queries wait to start.
