# The oldest peer is not the oldest folder

**The problem.** One number, `OLDEST_LEVEL`, said both which peers a release can run beside and which folders it opens.
The manual told us to raise it with each release. A review tried that, and the folders of all four earlier releases were refused.
Leaving it at 4 would have kept every branch for a peer of 0.4.0 for ever, and nothing tested those against a real one.

**Options.**

| Option | Result |
|---|---|
| Run three levels | No code could go, and each release would add a pairing to test. |
| Raise an older folder as it opens, and nothing more | This was the first version. A node that skipped a release by mistake was shut out by its fleet, as it should be. But its folder was then marked 5, so 0.4.0 refused it, and 0.5.0 would have taken the mark for a finalize. Only emptying it helped. |
| Leave the mark until the node has met a peer | Not built. A host that is a shard's only voter logs the level before it meets anyone. Two mistaken nodes that restart together also meet each other. |
| Dial the fleet first, and stop if a peer is below our oldest level | Chosen. It is `SkippedUpgrade`, on a network of its own that has no store. It runs once in a folder's life. |

With real processes, a node of a running 0.4.0 fleet stopped in 1.3 s and left its folder as it was. The same fleet, killed and started on 0.6.0, opened whole and was finalized.
The check cannot see a peer that is down or cut off. Such a peer is refused later by the handshake, whose message names the way.

**What went.** With every older folder opening, the file `level-unknown` had no job left. So had 25 of the constants `…LEVEL = 5`.
Those in `ShardState`, `JobMarks`, `Stays` and `LedgerShard` decide how an old entry is applied, and stay. So does `Lot`'s look at the shard's level,
since a shard from an old folder is at level 4 until its leader has logged 5.

**A surprise.** The simulated machines start at the oldest level, and most rigs never finalize. So most unit tests of 0.5.0 had run at level 4 only.
Six failed at level 5, all by their own assumptions. Two expected a full leader to refuse a sort, where it now hands over first.

## `bin/test quick`

It chose the serial collector through `JAVA_TOOL_OPTIONS`, which a test's own child JVM inherited beside its choice of G1. The options now go to the test JVMs alone.
Leaving out the slowest classes took it from 2,810 tests to 2,191, and to 128 s on four cores with a build from nothing, in one run.
