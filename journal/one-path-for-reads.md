# One path for lone reads

**Problem.** In release 0.5.0 a read could take eight paths. An edge chose among them in three places, and a wrong choice came back as a failure.
Ordinary reads ran in their database's object, on the node's loop, so no other core could take them. The simulator ran no client loop at all.

## First the simulator

Each start of a simulated edge draws up to three `SideLoop`s, and queries enter at `ClientLoop.run`. Such a loop keeps its order, wakes within 50 µs, and stalls for up to 20 ms before one task in 32.

| Planted bug | Caught by | First seed |
|---|---|---|
| `READ_SKIPS_ITS_BARRIER` | `ANSWERS_ARE_CONFIRMED` | 1 |
| `READ_JOINS_A_CONFIRMATION_THAT_HAS_LEFT` | `ANSWERS_ARE_CONFIRMED` | 2 |
| `READ_PASSES_A_FAILED_BARRIER` | `ANSWERS_ARE_CONFIRMED` | 4 |
| `READ_IGNORES_A_STOPPED_OBJECT` | `NOTHING_AFTER_DELETE` | 79 |

- **The last needed a stricter check.** By our reasoning, a read that ignores `stopped` is still linearizable, since it came before the delete. The check now also forbids an answer that a leader began to compute after the delete was acknowledged. It sees only reads at the leader's own edge.
- **Every seed became a new run.** At 4e90ffa3, seeds 61 and 107 met two known issues: the centre was lost 280 ms into an override, and just after a lone host's reboot. The other 298 of 300 passed. Both stayed under the same judge, marked as expected to fail, and seeds 110 and 111 joined. The next commit changed their runs again, and they pass. That mends nothing.
- **One new run found an old crash.** In seed 44 with read regions, a follower's testimony arrived after its shard, which was never placed, had been dropped. Counting it among no voters stopped the node. `ConfirmationTest.testimonyThatOutlivesItsShardIsIgnored` fails without the fix.

`Loop.checkOwner` marks the ways into a loop's state. It found no race, in the simulator or in the short soak. It checks only where it is called, so a new way in needs a new call.
A check in the real loop's `schedule` was taken out again: the main thread sets timers at the start, and Netty allows that.

## The design

A lone read passes a `ReadBarrier`, takes a `DatabaseView`, and runs, in the `ReadEngine` of the loop where it arrived. `LoneRead` chooses the host, at the edge, and `ReadBarriers` the proof, at that host.
The two cannot be one place, because an edge of release 0.5.0 sends its reads as plain queries, and only the host knows whether it leads. No message changed.

| Question | Choice | Why |
|---|---|---|
| Confirm before the read, or after? | Before | The reads of a turn then cross to the node's loop once, and hold no answer while they wait. |
| When is the object looked up? | Before the round | An open object has all that its leader has acknowledged until it stops, and the read looks at `stopped` last. |
| A read that is slow, or misses a page | It carries `triedOn` to the object | It would otherwise pay for a second round and a second brief turn. |
| A database that sleeps | Straight to the object | Its read would be passed on anyway. |
| Should client loops still leave ordinary reads to the node's loop? | No | That would have taken a further rule. What they gain was not measured. |
| A backlogged read counted as four, for heat | It counts as one | Reads are now counted as they arrive, and not as they are served. |

## Wrong guesses

- **That looking at the gate in the barrier was enough.** The answers were right, but `HotReadsTest` lost 3 of 3,168 rows read across four moves. A move's drain does not see lone reads, so some ended after the freeze had taken the counts. The gate now also sets a flag that a read looks at last. On a client loop, a few instructions still lie between that look and the count.
- **That grouping costs nothing.** A warm read on a lone host with no client loop allocated 794 bytes, and its test allows 500. With no future for an only voter, and smaller lists, it took 400 to 429. With no grouping for a turn's only read, it takes 206 to 278.

## What it costs

`bin/load --databases 10000 usual 5000:45 5000:30` ran on three hosts of one core, on an otherwise idle machine, in turns. The figures are of the second step. Commit 31176678 also has the other changes of its day.

| | 9219f978 | 31176678 |
|---|---|---|
| CPU for a query, µs | 412; 395; 394 | 382; 393; 401 |
| Of that, the loop | 317; 307; 306 | 298; 306; 310 |
| A read's median, ms | 0.97; 0.85; 0.86 | 0.80; 0.85; 0.89 |
| A read's p99, ms | 8.8; 6.2; 6.8 | 5.8; 6.2; 7.9 |

So there is no difference that these runs can show. On a busy machine with 3,000 databases, three pairs gave 416, 446 and 405 µs before, and 378, 433 and 415 after.

These were reasoned about, and not measured:

- A write that begins with `WITH` is first taken for a read. It waits for a round, and then runs on a worker.
- A read that a quota or a rate limit refuses passes its barrier first, and counts twice in the demand by which hosts share a rate.
- The node's loop looks up the leader, the gate and the counts for each read of a client loop. For hot databases it used to do most of that once for each batch.

The messages `Question`, `News` and `Summons` keep their names, because the sealed levels list messages by name.
