# Answering far users in their own region

**Problem.** The slowest 1% that users see is distance. A page of four reads took 30 ms beside its database, and 884 ms from 170 ms away.
[Copies](hot-reads.md) do not help, since each read waits for a question to the leader. Reads had to stay linearizable, with the clients unchanged.

**The design** is in [read-regions.md](../docs/internals/reads.md#read-regions).

## Choices

Only the chosen design was built. The others were set aside by reasoning, and have no figures.

| Question | Chosen | Set aside, and why |
|---|---|---|
| Announce a commit before the log, or after? | Before. The leader's state then has nothing that a region lacks, so the rule stands in one place. | After, as first planned. A write takes as long either way. But a stored version is then hidden for a while, and the leader's own reads, exports, branches, sync, events, repeats of a key, settlements and every new leader must each know that. |
| Announce and log at once? | No | It would save a write the few milliseconds of the log, and needs the same hidden versions. |
| A read of a page that is changing | It goes to the leader | Waiting for the commit's notice. That halves the mean wait only in the farthest region, and only if writes are sparse. Nearer regions could wait longer than their trip takes. |
| What does a notice carry? | All the pages that are hidden now | Each commit's pages once. A lost notice would need to be sent again, and a restarted host would need a second kind of message. |
| A delete or a change of the rules | The outposts are closed first | Announcing it like a write. Closing is needed anyway, and covers moves and new leaders too. It costs the region a second or two of far reads. |
| How does a new leader find the outposts? | They are in the shard's summary | Waiting out a lease in each term. Every hand-over would stop the writes for 3 s. |
| Whom does a read ask? | Both other hosts, and it takes the first answer | One, and the other after a time-out. A paused host would then show in the tail. |
| A region with one host | It does not serve | Its one clock could make a read stale. |
| A region that is named and idle | Its outpost closes after five minutes | Keeping it. A million such databases would send six million notices a second to each region. |

## Figures

[The manual](../docs/reference/performance.md#read-regions) has the method and the main figures. These are the worse ones, from the same three runs on an idle machine:

| A far read's p99, in ms | Runs |
|---|---|
| As a host of the reader's region dies, with 10% writes | 9.7; 207.5; 17.0. The last two were [the script's fault](#three-slow-answers). |
| As the other region falls silent | 10.5; 11.9; 8.3 |

With four writes a second to the same page, that page is nearly always hidden, and the median read took 207 ms. That is where waiting for the notice would gain.
On a busy machine, one run of two had writes of up to 1 s. Its shared disk is the guess; the idle machine showed none.

## Three slow answers

**Reads of 207 ms as a host died.** The death had no part in it. We logged why each read left its outpost. The slow ones came in the first 30 ms of the measure, and met a hidden page.
The measure before had written that page, which stays hidden for half a round trip after the write's answer. The script now pauses between its measures.

**A write of 6.3 s with two hosts of a read region paused.** Four more such pauses under the tester's load gave at most 4,061 ms. But the tester's pause had followed a restart of the leaders' home host,
so its shards may have been on their way back. A new leader began the wait for the leases anew. In the simulator, a hand-over 2.5 s into the pause made the write take 6,724 ms.
The old run's logs are gone, so that is the likely cause and not a proven one.

The leader now logs that an outpost is silent, and each follower times the leases from that entry, again by two clocks. `ReadRegionsTest` holds the write to 5 s.
Putting off hand-overs would not have covered a crash or a stop. A leader that goes in the first second of the silence has logged nothing, so that second and the election are still added.

**A delete of 3,054 ms in a soak.** It was a 504 from the edge's own timer, which was due after 2,400 ms. The record shows that two other calls' timers at that edge were 260 and 520 ms late just then.
All of its answers came in clumps, 200 ms to 1 s apart, while another edge's came evenly. Calls that it refuses by itself took 6 ms at the median, and up to 1.6 s.
So that edge's loop was short of time, 4 s after a host lost power, with eight nodes and the checker on four cores. Nothing points to read regions. What took the time is not known.

## What it costs the others

| Who | Cost |
|---|---|
| The database's writes | One round trip to the farthest outpost. They overlap, but a statement that has seen an earlier commit waits for it, so interactive write transactions follow each other at that pace. |
| Its shard | A delete or a change of such a database holds the shard's feed for that round trip, and for up to 4 s if the region has just fallen silent. Creates there wait behind it. |
| Its leader, while idle | Six notices a second for each outpost, and two rounds a second for the shard |
| A database with none | One test of its record for a query, and one look at an empty map for a commit or an entry of the feed. That is read from the code, and was not timed. |

## Wrong guesses

- **That hiding the changed pages is enough.** Every read needs page 1, and every insert that grows the file changes it. So page 1 is left readable, and pragmas are sent away.
- **That a settlement could overtake a commit which waits outside the log,** and have it applied twice. The rule for that was written, and made no difference to its test:
  a stopped object already answers that every outcome is unknown. The rule was deleted, and the test stayed.
- **That the placer would leave such a database alone.** In an end-to-end run it moved one to the region that read it most. Reads from a read region now draw no database.
- **That any node's clock can stop in the simulator.** Ten of the first 35 seeds failed, mostly since creates and deletes at that edge outlived their deadlines, which the fault model allows.
  The node whose clock stops now takes only queries and look-ups.

## What catches a mistake

`bin/simulate planted --read-regions --seeds 40`, and `flotilla check` for 60 s on two regions 150 ms apart, with no faults:

| Planted bug | The simulator | `flotilla check` |
|---|---|---|
| A hidden page is shown | Seed 2 | `linearizable` |
| SQLite's cache keeps a hidden page | Seed 2 | Not tried |
| A commit waits for one region only, so one region sees a write that another then lacks | Seed 11 | Not caught in 40 s on three regions. `flotilla up` puts them equally far apart, so they hear of a commit together. |
| An outpost outlives a delete | Seed 16 | `deleted-stays-deleted` |
| It ignores a rotation | Seed 25 | Not tried |
| It outlives its leader | Seed 7 | Not tried |
| The second host does not check its lease | Seed 28 | It cannot stop a clock |
| A region is dropped early | Seed 7 | Not tried |
| An outpost outlives a move; a host ignores what the second has heard | Not in 40 seeds. `ReadRegionsTest` fails for each. | Not tried |

Without them, 250 seeds were clean. So were 3 minutes of `bin/soak --layout two_regions --region-delay 60` with 17 faults, and 90 s of `flotilla check` at 200 ms.
