# Resending a write exactly once

**Problem.** When a leader dies with a write in flight, the edge cannot tell whether it committed. The
first version resent the pipeline read-only and answered 504 if it needed to write (commit 648748e). That
turned every write in flight into an error. It was also subtler than it looked: a `CREATE TABLE` fails to
compile because the lost attempt has made the table, and a `DROP TABLE IF EXISTS` takes no lock now
though the lost attempt may still land.

**Options.** Reasoned about; the last was built.

| Option | Why not |
|---|---|
| Store every reply under a request id, and look each request up | A put, a get and a later delete on three replicas for each write, to serve a case that comes once a failover. Expiry by time also leaves a hole: a resend that is delayed past it applies twice. |
| Resend with a flag, and look only resends up | The original can arrive *after* its resend, from a healed partition. If the resend failed a constraint and the original then succeeds, the client was told a falsehood. |
| Stamp each query with the leader's term | Every edge needs a bounce to learn each shard's term, and it does nothing for a broken connection within one term. |
| Settle, then send anew | Chosen. |

To settle, the leader logs a fence that bars the attempt, and then looks for its receipt. Receipts ride in
the commit's log entry and are kept only in each replica's memory. The answer says how far back that memory
goes, and the edge compares it with its own clock *after* the answer arrives, so no delay can make a
forgotten write look unapplied.

The fence is one number for each edge, not one key for each attempt, so a flapping network cannot grow it. An
innocent earlier attempt can be barred by it, and is simply sent again under a new number.

**What it costs.** A read that is in flight at a failover pays one log commit. If every replica has restarted, or more
than 2 MiB of receipts have come since, the answer is still 504.

**A trap.** A recorded answer has no live stream. Given a null baton, `@libsql/client` opens a new stream and would
run the rest of a transaction in autocommit, so such an answer carries a baton that is already dead.

**One deadline.** An attempt that was sent again got a fresh 30 s at its object, while its edge waited 38 s in all. In a soak, 65 calls took over 35 s, and one
such attempt took the write lock after its edge had given up. A query now has one deadline of 34 s, and each sending says how much of it is left.

**The baton of a lost answer.** Three times in 17 soaks, a stream with no state got `STREAM_EXPIRED`. A read had run and used its baton, its answer was lost between nodes,
and the resend looked like a client's replay. A test that settles an answered read shows just that. A request that was dropped in the lock's queue lost its stream in the same way.
Letting every resend revive a baton was the other choice, but misses that second case. The leader now gives the baton back whenever it knows that the request wrote nothing and
gave no answer.
