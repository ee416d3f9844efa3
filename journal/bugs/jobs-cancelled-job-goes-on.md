# A cancelled job changed databases after its counts were final

- **Promise:** the counts are final once `under_way` is 0, and a database that is `failed` is unchanged
- **State:** fixed
- **Test:** `LateChunksTest`
- **Cost:** one more call and one round of the ledger shard for each lot; level 5

**Found by** the tester of jobs, who paused a host, cancelled a `DROP TABLE`, and resumed the host. Fourteen more databases lost their table.

**Cause.** Nothing tied a lot to its sender. A deposed driver's call went on looking for a leader, and a call that had timed out could still be in a socket. The shard ran either, even after a later lot had reported the same databases as unchanged.

**Fix.** A shard's leader takes the job's lane, and then has the ledger's leader confirm that this very lot is still awaited. A request of a job that has waited at a gate is refused if its leader's term has ended meanwhile; that case was found by reading, and has no test. [The design](../late-lots.md) gives the options.

**What remains.** Until an upgrade from 0.4.0 is finalized, lots are not confirmed.
