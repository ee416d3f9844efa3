# Writes that a fleet's restore brought back were not counted, if their database had just moved

- **Promise:** B11
- **State:** fixed
- **Test:** `OverrideTest.writesThatAShardHasLostAfterAMoveTookThemAreCountedOnce`, `UncountedStaysTest`
- **Cost:** After an override or a restore, the ledger asks each account's shards once more. If it finds a gap, it asks every shard twice. Level 6 has a call and a command.

The tester of the operator's tools saw it twice, and release 0.4.0 has it too. A database had 20 writes and moved, and the fleet was lost 5 s later. The target's backup had the move, while the source's and the ledger's ended before the writes.
After the restore the rows and the database's own usage were back, but the organization's usage had no rows written.

**Cause,** confirmed in the simulator with an override of the source: 2 writes were counted of 22. An account's total stays with the source shard, which was set back, and the target counts only its own stay.

**Fix.** The ledger doubts an account's counts whenever it doubts its sizes. `CountAudit` lines up each moved database's stays, and finds one that inherited more than the earlier ones account for.
That stay's shard lowers what it inherited, and so counts the rest as its own. The command names the new figure, so a repeat changes nothing.

**The first design was wrong in three ways,** found on paper. It summed what an account's shards had inherited and handed over, and added the difference in the ledger.

- If the ledger had heard of the writes, the source takes them over at its recount, and they would count twice. So all that the account's shards have taken over is set against the gaps first.
- A stay is given up after 10,000 hours, while the next one still has what it inherited. The sum would then show a gap that is none. So databases are followed one by one.
- Usage by database comes from the data shards, and would no longer have added up to the ledger's total.

A count can never be taken back, so the audit asks every shard before it adds any: the ledger may not have heard from the source yet.

**A try that failed.** Each shard refused the question below level 6. A shard that has never had a database logs no level, so the audit waited for ever.

**It errs low** where it cannot tell. Lost writes of another database that the ledger had counted are set against the gap too, so the total still covers all surviving data.
Nothing is added if the source has forgotten the database altogether and the database has been deleted before the audit, since a move that was undone leaves the same trace.
