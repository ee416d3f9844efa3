# Spreading a hot database's reads

**Problem.** Every read of a database ran on one core of one node. At the customer's load the hottest database gets 17,000 queries a second, and a
small host refused from 8,500. All five promises had to stay, with the clients unchanged and with no clock.

**The design** is in [hot-reads.md](../docs/internals/reads.md#hot-databases).

## Choices

Only the chosen design was built. The others were set aside by reasoning, and have no figures.

| Question | Chosen | Set aside, and why |
|---|---|---|
| Ask the leader before a read, or after? | Before. The read then runs once, on the version in the answer. | After, with a check of the pages that it read. The wait is one round trip either way. But every answer must be held, every page noted, SQLite's own cache hides pages from that note, and on a small database with many writes nearly every read would run twice. Only a read on a worker asks again, for deletes. |
| What does a follower read? | A copy, like any other host | Its own store. It applies up to 100 ms late, and would have to apply at every question or wait. That is a second path, for two hosts. |
| What does the answer carry? | The log's own entries, which are deltas with a checksum of the resulting page | Numbers of pages to drop: each write would make every copy miss. Whole pages: 4 KiB for each write and copy, where a small update's entry is about 100 bytes. |
| Who notices the heat? | The leader, from the counts that it bills | The edges. A thousand edges with 17 reads a second each would notice nothing. |
| Where are copies? | In the leader's region | At far edges too. A linearizable read there still needs the round trip, and waits for the question under way as well. One region also keeps pinned pages at home with no rule of its own. |
| Where are a copy's pages? | In a tree on the heap that never changes in place | In the node's page cache, which has only the newest version. A read on a worker or a client loop would lose its pages at each write. |
| A missing page | The read goes to the leader, and the copy fetches | Waiting for the fetch. It saves a far edge one trip while a copy warms, and needs a loop of reruns. |
| A full copy | It keeps what it has | Eviction. A database larger than the copy would cost the leader a fetch on top of each missed read. |

A version is named by a random *lineage* for each term of a leader, since an override uses versions again and a move changes the shard. So every
change of leader empties the copies. That costs some reads on the leader, and needs no reasoning about which pages survive.

[Read regions](read-regions.md) use the same engine and pages.

## Figures

`bin/compare --small-hosts --databases 13 --active 1 --writes 0,0.1 --open 0.7` gives each host one core and spreads the clients evenly over the edges, with
`--remote 0.917 --cores 13 --neighbour 12` for 12 hosts. It ran on an idle machine, in turn with 702dbc66, three times each. The warm-up was only 14 s, so
the compilers still took 6 to 45% of the CPU. **This build, a66b21fd, had the first bug below**, and its questions were not paced.

| One database, a second | 702dbc66 | a66b21fd |
|---|---|---|
| Reads on 12 hosts, 768 clients | 80,875; 83,698; 86,273 | 132,559; 129,849; 155,758 |
| With 10% writes | 39,008; 42,515; 41,507 | 59,863; 64,862; 62,349 |
| Reads on 3 hosts, 192 clients | 45,401; 44,080; 52,744 | 62,903; 62,912; 65,094 |
| With 10% writes | 27,010; 40,002; 38,274 | 41,535; 33,497; 36,291 |
| A neighbour's p99 in ms, at 70% of each one's peak of reads on 12 hosts | 5,805; 3,859; 23 | 13; 31; 11 |

That misses the targets: 1.5 times the old rate with writes, where 3 was wanted, and over 10 ms for the neighbour.

After the fix, 3 hosts were measured on a busy machine with `wrk`, which checks only the status. The builds did not alternate, and the runs vary twofold.

| Thousands a second, busy machine | 702dbc66 | With copies |
|---|---|---|
| Reads at the leader's edge alone | 34; 40; 50 | 43; 46; 70 |
| Reads at all three edges | 64; 64; 75 | 76; 115; 151, with hosts 70 to 83% busy |
| With 10% writes | 30; 41; 43 | 35; 81; 94, with the leader's core full |

With both bugs fixed, 3cdababf ran three times on an idle machine, with 20 to 40 s of warm-up. Two clusters ran at a time, on separate cores.

| One database, a second | 702dbc66 | 3cdababf |
|---|---|---|
| Reads at the leader's edge alone, 192 clients | | 57,273; 56,860; 46,386 |
| Reads on 3 hosts, 384 clients | | 74,103; 79,406; 77,993 |
| Reads on 12 hosts, 1,440 clients | 72,039; 103,916; 69,398 | 219,751; 182,524; 194,028 |
| With 10% writes | 49,213; 46,797; 50,672 | 122,119; 117,691; 113,938 |
| A neighbour's p99 in ms at 70% of the peak of reads, on 12 hosts | | 19; 10.2; 10.2 |
| On 3 hosts | | 9.6; 34; 42 |
| `bin/compare --hot`'s reads; PostgreSQL gave 111,252; 110,064; 104,135 | | 46,473; 47,244; 47,830 |

Every target is still missed. A read costs 20 µs at a lone leader, and 34 µs over three hosts and 48 over twelve, so the cores are added faster than the reads.
The old build's client had 5 cores on 12 hosts, and the new one's had 12.

**What limits it.** In a profile of a copy, 46% of the time is the kernel's, mostly for clients' sockets, and the SQL is 9%. So for a point read, an edge that
only forwards already does most of the work, and the old build on 12 hosts was well above one host's rate. Copies gain most where the SQL is dearer.
With 10% writes the leader's core is the limit. It has all the writes, and its own edge's clients cannot be sent elsewhere.

## Why the table is missed

The method above had three faults. Nodes were started for two cores and then given one. The leader alone had more clients than each of twelve hosts.
And each query drew its edge at random, so a closed loop's clients gathered at the slowest host. These runs of 706e99f9 mend all three. They include
other work on the query's path, so they are no gain of any one change.

| A second, on an idle machine | Runs | µs each | Hosts' cores in use |
|---|---|---|---|
| Reads at the leader alone | 49,578; 53,993; 53,435 | 21 to 23 | 96% |
| Three databases, each read at its own leader, with no copy | 114,524; 113,910; 95,221 | 24 to 30 | 86 to 92% |
| One database on 3 hosts | 104,131; 105,721; 102,800 | 25 to 26 | Leader 92%, copies 82% |
| On 12 hosts | 216,125; 218,015; 214,323 | 43 to 44 | Three hosts 86%, the others 61 to 77% |
| With 10% writes | 112,184; 135,743; 113,860 | 53 to 58 | Leader 93%, two hosts 68%, the others about 44% |
| A neighbour's p99 in ms at 70% of the peak of reads; of the peak with writes | 21; 41; 30, and 22; 9.8; 16 | | |
| 64 clients on 4 shared cores; PostgreSQL gave 101,313; 104,184; 101,487 | 43,596; 45,920; 46,324 | 39 to 42; 38 to 39 | |

- **On three hosts, copies are within a tenth of hosts that share nothing.** Those reach only 2.1 times one leader here, so the target of 2.2 is beyond this machine.
- **The machine's cores are not whole ones.** SHA-512 ran at 721 MB/s on one, and at 612, 531 and 507 on each of 16, 24 and 32, in one run. That explains about a third of the rise in a read's cost on twelve hosts.
  The rest is not explained: no profile was taken there. The client used 7 cores for its 9 threads, so it is near its limit too.
- **Copies idle while their question waits for the leader's turn.** In a profile on a busy machine, a full leader answered each copy about 500 times a second. Answering questions ahead of clients' sockets is the next thing to try.
- **With writes the leader is the limit,** as before. On 4 shared cores, 80% of the queries enter at one edge, which has one loop; the CPU of a read equals PostgreSQL's.

## Quick questions

**The twelve hosts above were not in one region.** `flotilla up` makes a region for every five sites, and copies stay in their leader's. So most hosts only forwarded their reads.
A profile showed it: a copy was serving other edges. `bin/compare --one-region` mends that. It gained less than we expected, from 179,537 to 211,464 reads a second in one run of each.

**The limit was the question's round trip,** and not the generator or anyone's CPU. Copies were 54% busy, and got 80 answers a second, or 43 beside writes.
The leader's own clients fill its core, so its turns take milliseconds. A question waited for two of them and for one of a follower, and a read first waited for the question before its own.

020ace6b changed three things together, once 20 reads wait. The copy asks the leader and a follower at the same time. Both answer ahead of their turn's queries. And two such questions may be under way.
Fewer reads keep the plain question, whose round is shared, so they cost no more packets than before.

The two builds ran in turn on an idle machine, with the [manual's command](../docs/reference/performance.md#one-hot-database). The second also has the head start below, which plays no part in a steady load.

| On 12 hosts | 4060ebc4 | 6ffe917a |
|---|---|---|
| Reads a second | 213,619; 208,216; 193,987 | 330,011; 340,941; 329,614 |
| A copy's core in use, if it is no follower | 54% | 87% |
| Their p99 in ms, at 70% of each one's peak | 38; 89; 24 | 11; 14; 82 |
| A neighbour's p99 meanwhile | 28; 54; 15 | 12; 20; 73 |
| Queries a second with 10% writes | 58,543; 60,740; 71,413 | 56,146; 65,253; 55,309 |
| Their p50 and p99 in that closed loop | 54, 94; 52, 90; 44, 74 | 15, 705; 15, 608; 14, 575 |
| Reads' p99 at 70% of that | 72; 22; 29 | 15; 15; 16 |
| Writes' p99 | 48; 15; 21 | 16; 22; 19 |

A read costs 34 µs there, and 22 on a lone leader. In a copy's profile half of that is the kernel's, and sending the answer is the largest part.

**With writes it gained nothing at the peak, and the closed loop's p99 is far worse.** Reads no longer hold the clients back, so nearly all 3,072 wait for a write.
It was a mistake to measure the writes first: the compilers still had 20 to 33% of the CPU, and a warmer build without quick questions had reached 99,980.

So 4060ebc4 and 6f079244 later ran in turn with 45 s of warm-up. Each run was stopped before its final check of the writes, and the first two of the newer build lost much CPU time to the machine's host.

| With 10% writes | 4060ebc4 | 6f079244 |
|---|---|---|
| Queries a second, 3,072 clients | 77,517; 93,957; 93,041 | 126,136; 137,490; 164,322 |
| Their p99 in ms | 87; 55; 58 | 114; 99; 73 |
| With 1,440 clients | 93,567; 77,518; 105,906 | 91,552; 123,224; 145,702 |
| Their p99 | 30; 33; 26 | 53; 36; 27 |

A warm fleet does serve more, but its closed loop's p99 is still worse. The leader's core was full in both builds.

We then profiled such a leader on a busy machine, with 7 hosts, 3,000 clients and 30% writes.

- It refused about a quarter of the other edges' writes. `bin/compare` sends a refused query again at once, which probably cost the run above too.
- Each commit searched all unstored ones for page 1, which took 7.6% of the loop. A version now knows which one has it. That gain was not timed.
- Questions took about 8%. Answers that overlap repeat their commits, so sending each commit once to each copy is the next thing to try.
- With 900 clients, no quick questions, one at a time, and a fifth of the pace all gave the same rate as the default, within a noise of 10%.

**Reusing answers was not built.** The SQL is a tenth of a copy's time for these reads, and under writes the page changes between any two questions. It would pay only for dear queries on quiet tables.

## Keeping every host busy

**We expected a copy's read to do more work than the leader's. It does not.** Profiles of a lone leader, a leader with copies and a follower had the same shape.
Messages between the hosts took about 9% of such a leader and 5% of the follower. The larger loss was that each host idled for about a tenth of the time.

| Find | Change |
|---|---|
| A read queued twice: to be routed, and once it was confirmed. New reads stood behind the confirmed ones, so a host asked its next question only when it had run out of work. | 971c4131 asks when the read arrives. |
| A busy loop ran queries for up to 5 ms before it read its sockets, and other hosts' questions waited there. | 8417d9df ends the slice after 48 such reads. |
| Under writes, a copy that was no follower left about 7% of its reads to the leader. The leader had answered a quick question before an earlier plain one, so the copy went back a version and dropped all its pages. Every answer was still right, so no judge noticed. | 063782d9 keeps the later version. On 8 hosts, five copies had passed 2,500 reads a second on, and now pass none. Its gain in the rate was not timed alone. |

This machine was busy, and single runs differed by a third. So the variants were switched every 0.3 s in one warm cluster, 20 to 40 times each, with a client that checks only the status.

| Queries a second, busy machine | Before | Asking on arrival | And 48 reads a slice | That, with no pause between questions | And 24 a slice |
|---|---|---|---|---|---|
| Reads on 3 hosts | 119,788 | 125,984 | 128,927 | 129,147 | 127,445 |
| 60 clients, four fifths of them at the leader | 51,078 | 52,818 | 53,652 | 51,625 | 54,439 |
| The leader alone | 41,989 | 43,217 | 41,894 | | |
| 25% writes on 8 hosts, before 063782d9 | 61,420 | 60,053 | 63,103 | | |

So on three hosts the first change gains 5%, and the second 2%. Neither costs a lone leader or the writes anything that this could show. The last two variants were not kept.
Nor were one quick question at a time (62,692 in the last row) and a pause three times as long (61,372).

Two things failed on the way:

- The first version of 971c4131 judged a call without its baton, so a transaction's `COMMIT` ran on a copy. The simulator failed 17 runs before it landed. 21618f25 is that repair.
- A host's second compiler gets a tenth of a full core, so short runs measure slow code. Resting for every other second of the warm-up did not help: the compilers still had 17% afterward, and that hid every variant in one benchmark.
  Now the compilers may use all of the comparison's cores until the warm-up ends.

These are the runs of 753b7e3d behind the [manual's table](../docs/reference/performance.md#one-hot-database). In the runs of 12 hosts, the machine's cores waited 43, 6 and 20 s for their host's.

| On an idle machine | A second | CPU µs each |
|---|---|---|
| Reads at the leader alone | 42,218; 43,140; 44,049 | 26 to 27 |
| On 3 hosts | 86,899; 99,327; 123,401 | 34; 31; 24 |
| On 12 hosts | 286,162; 342,392; 313,666 | 40; 35; 37 |
| With 10% writes, 1,440 clients | 136,261; 124,592; 153,629 | 50 to 54 |
| Old | 46,354; 46,625; 52,892 | 84 to 94 |
| With 10% writes, 3,072 clients | 128,307; 139,444; 148,680 | 52 to 56 |
| Old | 37,263; 35,312; 36,453 | 159 to 178 |
| 64 clients on 4 shared cores | 44,516; 42,934; 55,729 | 42; 42; 34 |
| PostgreSQL | 112,266; 118,834; 107,726 | 33 to 37 |

**The rates of reads are no higher than the earlier ones above.** Their two ratios pass because the leader alone was a fifth slower in this benchmark than in that one, as the other clusters may have been.
Only the switched trials show a gain. Old was also less warm than the new build: its compilers still took 22 to 30% at the end of the warm-up, against 3 to 4%.

| Still missed | Roofline | Profile, on a busy machine | Cause |
|---|---|---|---|
| 10% writes: 2.9 times old, for 3 | A leader's core that did nothing else stored 23,000 writes a second, which would allow 230,000 queries. | On 8 hosts, its own edge's clients took about a quarter of the leader, and questions a tenth. The writes' own profile is flat. | The leader is 92% busy and the copies 50%. Its edge's clients cannot be sent elsewhere. |
| 0.40 of PostgreSQL, for 0.5 | The kernel needs about 11 µs for each read at the leader's edge, which has four fifths of them. That allows about 110,000 a second. | The kernel has 55% of the leader's loop, the SQL 12%, and JSON 12%. | That one loop is full, while PostgreSQL uses four cores at about the same CPU for a read. A second thread for sending was set aside, since a socket could be closed and its number reused under it. |
| The neighbour: 10.7 ms, for 10 | Up to five turns of loops, which would be well under 1 ms on idle hosts | Its median is 2.9 ms, and its waits equal those of the hot database's own reads. No profile was taken at that load. | Smaller batches cost more, so at 70% of the peak the hosts are still nearly 80% busy. Its read probably waits for a turn at each hop. |

**A surge can still overwhelm a leader.** On 1,000 machines of one core, with these changes, a database that got 17,500 queries a second at once had 23 copies. In about half of those surges the copies
left half of their reads to the leader for all 5 s. The likely cause is that reads go to a leader which is late with its answers, and so keep it late. It was not traced or mended.

## A database that turns hot at once

In the customer's load, a cold database becomes the hottest every 5 s. Its leader needed 500 answers and then a whole window to notice, about 230 ms at twice what it can serve.
Four changes were made together, by reasoning:

- A window ends early in a surge. `HotReadsTest` shows 10,000 reads a second spread within 100 ms.
- Copies are made on busy edges' own nodes, and only as many others as the remaining reads fill. A copy with 400 reads a second asks a question for nearly each.
- Plans are renewed every 4 s and not every second, since a thousand edges read the hottest database.
- One read loads a new copy's schema, and a token's first query at an edge may go to a copy.

**No gain was measured.** `bin/compare --small-hosts --cores 9 --home-edges 4 --shifts 0.5 --open 17000,40000` ran both builds in turn on an idle machine:

| Reads' p50 and p99, in ms | Before | After |
|---|---|---|
| 17,000 a second | 4.7, 97; 25, 348; 3.8, 112 | 11, 138; 5.6, 152; 5.1, 135 |
| 40,000 a second | 89, 1,061; 105, 1,225; 15, 382 | 26, 1,011; 20, 1,200; 22, 956 |

That run could not show one: after 20 s of warm-up the compilers still had 20 to 31% of the CPU, and one of these hosts serves 17,000 a second alone.
On a busy machine, with three hosts at 12,000 a second, the mean wait in the 50 ms after a shift was 2.0 ms, no higher than at other times.

On five sites' real machines, a starved leader had turns of 50 ms, and refused a new hot database for about a second. Each step of a copy's start took a turn.
cbaf5614 removes most of them. Its gain was not timed.

- The leader sends the first pages with the plan, in place of a question and a fetch. Reads wait for the schema, and do not go back to the leader. In `HotReadsTest`, a new copy now passes no read on.
- A leader that is behind counts only the reads that it gets to, so it might never have called the database hot. Now 64 waiting queries start the count at once, and each read counts as four.

## What it costs the others

| Who | Cost |
|---|---|
| A hot database's writes | They wait for no copy. At about 5,000 a second on 3 hosts, keeping their entries took 0.4% of the leader's CPU, and applying them 1.2% of a copy's. That is by profile, on a busy machine. |
| Its leader | Building the answers took 0.9%, and counting and planning 0.3%. The messages cost more: with reads alone, 2,000 questions a second and their rounds took about 13%. |
| A cold database | Two look-ups in an empty map at the edge and one at the leader, and a comparison of its counts. It sends no message and keeps no memory for this. That is read from the code, and was not timed. |

Eleven copies that ask as fast as those two did would take most of the leader's core. So a database's copies together ask at most 5,000 times a second.
That figure is computed, and what the pace gains by itself has not been measured. A trial with 12 hosts on four cores never reached the limit.

## Wrong guesses

- **That a silent host is a dead one.** A copy that had reported nothing for a second was left out for 10 s. So a pause in the load put every host out, and the
  load then came back to the leader alone. The simulator passed, since every answer was right. A profile showed no questions at all. Now silence counts only while the host is dealt reads.
- **That a moved database's record outlasts its copies' last reports.** It can go sooner. The account was billed, but the database's own `rows_read` ended up to 0.7% low.
  The tester found that. The leader now remembers where a hot database went.
- **That only pipelines which close their stream matter.** Over a WebSocket, `@libsql/client` closes a batch's stream only after its answer. A copy therefore also takes a stream that stays open with no state.

## What catches a mistake

| Planted bug | The simulator | `flotilla check`, with no faults |
|---|---|---|
| A read joins a question that was already sent | Seed 4 | `linearizable`, in both of two runs of 70 s with `--rate 80 --databases 6` and sites 40 ms apart. It escaped three runs while only two clients heated the database, which is probably too few at a distance. Now six do. |
| A copy keeps an old page | Seed 2 | `linearizable` |
| A copy outlives a delete | Seed 4 | `deleted-stays-deleted` |
| A copy ignores a rotation | Seed 15 | Not tried |
| A question is answered with no confirmation | Seed 187 | Not tried |
| A page misses a commit that came during its fetch | Not in 400 seeds, so `HotReadsTest` has that race | Not tried |
