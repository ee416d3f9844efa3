# A host that had lost half of its CPU kept its shards

- **Promise:** F8
- **State:** fixed
- **Test:** `e2e/src/starved-host.alone.ts`, `StarvationTest`, `CpuShareTest` and `StreamHandoffTest.butNotByAStarvedLeaderOnWhichAllAreSlow`
- **Cost:** A host has one more thread, which wakes 20 times a second and reads `/proc/stat` once. Not timed.

The developer who ran [forty sites](../thousand-nodes.md) saw queries wait for seconds on machines whose other guests took half of their CPU.
Three real hosts of one core each repeated it. One led databases that needed three quarters of its core, and then had to share that with a busy loop. Their median wait rose from 27 ms to 12 s in 40 s, and no shard moved.

**Cause.** Only a slow disk made a leader give way.

**Fix.** A leader [hands over](../starved-hosts.md) when it has lost much of its CPU, its queries wait, and a follower is clearly better off. Heartbeats' replies carry the follower's share from level 5.

**That fix moved no shard on real processes,** in six runs. We blamed the busy test machine, which was half of the cause.

- The followers had about 70% of their cores, and had to have 80%. They now need half as much again as the leader, and over 55%.
- With that, only the idle ledger shard moved. A planned hand-over first waits, for up to 30 s, for a moment when no statement has run for a second. On a starved host every statement has. That wait is now left out.

In the next run, the four data shards moved 9 to 18 s after the busy loop began. The median wait rose to 3.9 s, and was 29 ms from second 20 on. No shard moved when all three hosts had a busy loop, or when one was only overloaded.

At first only a shard's home member gave way. Any leader does now. A host still keeps its shards until its workers are all taken or its loop has a queue, since only then do queries wait to start.
