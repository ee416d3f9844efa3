# Draining an edge took its calls off the audit list

- **Promise:** S26, S27
- **State:** fixed
- **Test:** `AuditTest.anEdgesCallsOutlastTheDisksOfAllEdgesAndOfEachHostInTurn`
- **Cost:** See [the audit list in the ledger](../audit-in-the-ledger.md).

**Found by** an independent test of fleet operations.

**How it showed.** Once an edge was drained, its calls were gone from the list, and no edge was named as unreachable.

**Cause.** The reader asked only the edges in service.

**Fix.** It asks every edge that has not been forgotten.

**Second fix.** Forgetting an edge still lost its part, as losing its disk did. Each edge now sends its entries to one other, which keeps them in rings apart from its own. The reader drops the doubles.

**What that left.** No new copy was made when one of the two was gone, so replacing both edges lost the calls.

**Third fix.** The list is [stored in the ledger's shards](../audit-in-the-ledger.md), which repair themselves. That replaced both earlier fixes.
