# A write was applied twice if its host's clock ran faster than its edge's

- **Promise:** D2, D7, F15
- **State:** fixed
- **Test:** `RecentWritesTest.whetherAReceiptMayHaveBeenDroppedDoesNotRestOnClocks`; `DeduplicatorTest.aRestartedReplicaDoesNotVouchForWhatCameBeforeIt`
- **Cost:** a map update for each commit, and a record for each edge at a checkpoint; not measured

A lead from the code, shown by an independent test of the core. A write's answer was lost, a neighbour pushed its receipt out of memory, and the edge sent it again.

**Cause.** The leader said for how long it had every receipt, and the edge compared that with its own clock, trusting the two to 10%. The fault model allows a fifth, and a suspended machine's clock stands still.

**Fix.** A replica knows, for each edge, the highest attempt whose receipt it no longer has, and proves nothing up to that. The number is part of the shard's state, so it outlasts a restart or a snapshot.
The comparison of times stays as a second condition, with a margin of a quarter, for an edge whose number has been dropped after a day.

Only receipts with a new flag are noted. Otherwise a replica that replayed the log of 923f892 would differ from one that had applied it before the upgrade.

The script failed on 923f892 and passes with the fix. The second test fails without the stored numbers.
