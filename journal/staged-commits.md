# Never taking back a published commit

**Problem.** A commit became the database's head as soon as its turn ended, and went to the log afterwards. A large one takes seconds to send, and a block, a rotation,
a limit or a full disk could end it meanwhile. By then other requests had read it or built on it. So the object had to move its head back, find every request, worker and idle
transaction that rested on the commit, and end those. [One bug](bugs/late4-limit-ends-reads.md) had already added a rule to keep some readers away from such a head.
`OutputGate` did four jobs in 351 lines.

| Option | Verdict |
|---|---|
| Publish at once, and never refuse afterwards | On paper. A commit could land long after `block_writes` or the storage limit had to hold, and could fill a follower's disk. |
| Stage only commits of several entries, and publish small ones into a queue | On paper. Up to 16 MiB could then wait unlogged and beyond recall. At 2 MiB for each round trip of 240 ms, that adds 2 s, for which the 5 s of the storage limit have no room. |
| Publish a commit just as the log gets its last entry, and give nobody the lock until then | Chosen. |

An ordinary commit is judged once on the loop, as its turn ends. A staged one is judged again after each wait. The design review proposed to judge it only before
its last entry, but a refused commit of 700 MB would then keep the lock and take disk to its end. Both need the same single call.

**What went.** `dropCommits`, `restsOn`, `mayLoseHead`, `readsPastStored`, `endThoseReading`, `dropUnstored`, `releaseRest`, the count of unsent commits and the last sent version,
which is now simply the head. The gate is three classes: `CommitStage`, `CommitLog` and `OutputGate`. The review expected to save 250 lines. That guess was wrong,
since the split made the source 68 lines longer. `Permit` also stays, because the rules can still change during a long turn.

**What it gains.** No reader waits for a large commit that is being sent, and none is sent back when that commit is refused.

**What it costs.** The next writer's SQL no longer overlaps the sending of a commit, once its database has 2 MiB in the log. Before, it did so up to 16 MiB.
The log's window bounds such a database's rate either way. This has not been timed. Also, a deferred transaction that first reads while a commit is staged gets
`SQLITE_BUSY_SNAPSHOT` at its later write, as it would have a moment earlier, while that commit's SQL ran.

**A trap.** The sweep for abandoned parts took "the head is stored" to mean that no commit was on its way. With staging it would have removed the parts of a live one.
This was found by reading the callers, and `SpilledCommitTest` now has a commit that stays staged across a sweep.

**Checking it.** The simulator's commits are small, so its 200 clean seeds say little about staging. It was also run with a window of one byte and parts of 100 bytes,
so that ordinary commits are staged. Seeds 1000 to 1119 were clean.
