# Draining an edge took its calls off the audit list

- **Promise:** S26, S27
- **State:** partly fixed
- **Test:** `AuditOfFleetTest`, `AuditTest.anEdgesCallsOutlastItAndAreListedOnce`; for what is left, `AuditTest.anEdgesCallsOutlastItAndThenItsKeeper`, expected to fail
- **Cost:** a drained edge that is off is named as unreachable until it is forgotten. Each entry is stored twice, for one call between edges in 100 ms at most.

**Found by** an independent test of fleet operations.

**How it showed.** Once an edge was drained, its calls were gone from the list, and no edge was named as unreachable.

**Cause.** The reader asked only the edges in service.

**Fix.** It asks every edge that has not been forgotten.

**Second fix.** Forgetting an edge still lost its part, as losing its disk did. Each edge now sends its entries to one other, which keeps them in rings apart from its own. The reader drops the doubles.

**What is left.** No new copy is made when one of the two is gone, so replacing both edges loses the calls. Entries from before this release have no copy, nor do those that were still
waiting for another edge when their own stopped. Passing copies on was set aside, by reasoning: each edge would need to know which of the others' entries still have a second holder.
