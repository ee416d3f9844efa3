# Elections at a distance, and after a restart of everything

## The problem at a distance

With sites 150 ms apart and 2 to 5% of packets lost, a failover took up to 9 s on real processes. Every time-out was a fixed number of ticks, chosen for one machine.

- An election was given 7 or 8 ticks, drawn at random. Two rivals drew alike half of the time, and split the vote again.
- A candidate refused a lesser rival only for its first 2 ticks. At 150 ms the rival's request came later than that, so both pre-votes succeeded.
- One lost packet holds up a TCP stream for longer than the 240 ms for which votes were held, so sound leaders were deposed.
- The home member had to be fit for 100 heartbeats in a row, which a lossy link seldom allows.

## The design

A leader times one heartbeat after another to each follower (`RoundTrip`). The estimate falls at once and rises by a sixteenth, so it follows distance and not stalls.
Heartbeats carry the farthest voter's figure, and [each time-out](../docs/internals/replication.md#elections) adds a few round trips, to the nearest tick. So nothing changes under 50 ms.

Nothing is drawn any more. Each voter has a turn, which the shard and the term rotate, and the turns lie a round trip and a tick apart.
When two pre-votes cross, the shard's first successor wins the tie. A candidate that gives way withdraws, so that it cannot also win.

| Set aside, on paper | Why |
|---|---|
| A wider random range | It makes every retry slower to make a tie rarer. Turns never tie. |
| Longer fixed time-outs | Fleets in one region would pay for them. |
| The transport's round trip | Followers seldom talk to each other, and Raft would no longer be a pure state machine. |

These are simulated times in ms from the fault until there is a leader, over 300 seeds each. A lost packet comes a round trip and 200 ms late, and holds up those behind it.

| Round trip, loss | Fault | Before: p50; p99; most | After | Seeds with a second election: before; after |
|---|---|---|---|---|
| None | Kill | 198; 249; 275 | The same | 0; 0 |
| None | Pause | 606; 699; 700 | The same | 0; 0 |
| 150 ms | Kill | 738; 1,666; 1,692 | 719; 856; 910 | 40; 0 |
| 150 ms | Pause | 1,134; 1,272; 1,291 | 1,229; 1,341; 1,345 | 0; 0 |
| 150 ms, 2% | Kill | 781; 2,312; 3,450 | 761; 1,820; 2,096 | 49; 5 |
| 150 ms, 5% | Kill | 1,020; 3,981; 4,178 | 1,073; 2,589; 2,700 | 65; 14 |
| 150 ms, 5% | Pause | 1,213; 2,865; 3,188 | 1,383; 2,624; 2,913 | 21; 3 |
| 400 ms | Kill | 7,132; 38,226; 51,879 | 1,615; 1,830; 1,878 | 300; 0 |
| 800 ms | Kill | One seed had no leader in a minute | 3,155; 3,684; 3,723 | Not counted; 0 |

The price is in the rows of pauses: the median is 0.1 to 0.2 s longer. At 150 ms and no loss, one follower had also won 298 of the 300 elections, and now they share them.

| At 150 ms, over 40 seeds | Before | After |
|---|---|---|
| Needless elections in 40 minutes, at 2% loss; at 5% | 6; 37 | 0; 2 |
| Median seconds until a restarted home leads again, at 2%; at 5% | 29; over 60 | 12; 14 |

On real processes, with 150 ms and 5% of real packets lost, two runs of 15 kills needed one second election between them. Reads were back after 1.3 to 3.9 s in the first,
which shared its three cores with a build, and after 1.6 to 2.8 s in the second. Both are from a busy machine.

## The problem after a restart

After a restart of everything, the node that had started first won every shard, and kept them for 10 to 15 s more. It woke every database on cold code, and then each home did so again.

| Option | Verdict |
|---|---|
| The others wait 5 s for the home, during their first 30 s | Tried as a hack. It brought the answers back 15 s sooner, but an absent home or a failover then cost 5 s. |
| Turns alone | Measured. The home won 48 of 120 first elections, against 43. |
| **The home stands first, and a cold leader makes way at once** | Chosen. Nobody stands later than before. [Later](cold-start.md#a-restart-at-half-of-the-peak), busy shards came to wait up to 2 s. |

The 10 s before a hand-back protect a warm leader's callers from a home that is cold or keeps failing. A leader that has itself just restarted has nothing of that kind to protect.
So for its first 20 s it hands over once the home has kept up for three heartbeats. A home that keeps failing can use that only during those 20 s.

These are six shards on three simulated nodes, killed under load, over 20 seeds. The times are medians in seconds, from the beginning of the span in which the nodes start.

| Starts lie within | First leader is the home, of 120: before; after | Every shard has a leader | Every home leads |
|---|---|---|---|
| 0.3 s | 43; 120 | 0.8; 0.5 | 15.1; 0.5 |
| 2 s | 46; 72 | 1.4; 1.4 | 16.1; 2.2 |
| 6 s | 48; 68 | 3.4; 3.4 | 18.2; 4.8 |
| 2 s, after a power cut | 58; 120 | 2.6; 2.2 | 15.8; 2.2 |
| 0.3 s, and one node stays away | 52; 80 of a possible 80 | 0.9; 0.8 | 14.1; 0.8 |

On real processes, every node was killed under 5,000 queries a second over 3,000 databases, and started again on one core each. A query timed out after 3 s.
Three runs of 1c38517e and ba9c2b94 alternated on an otherwise idle machine. The second commit also has the timing by round trips. No answer was wrong.

| Each run in turn | Before | After |
|---|---|---|
| The hosts' data shards at 15 s | 0/6/6; 6/3/3; 0/10/2 | 4/4/4 in each |
| The last change of leader, in seconds from the start | 26.0; 25.6; 27.8, when the watch ended | 9.1; 9.5; 14.0 |
| Terms begun or ended, by the hosts' logs | 37; 65; 77 | 25; 17; 27 |
| Queries answered, of 140,000 in 28 s | 72,087; 81,616; 58,587 | 86,722; 83,449; 72,242 |

The leaders settle far sooner, but the gain in answers is within the spread of the old runs. The first leaders come after 5 s, and the hosts' cores are full of cold code throughout.
A host that is that busy can still be some seconds late for its shards. On three cores shared with other work, five cold nodes under load had no leader for 20 s and more, with
their loops standing still for up to 1.5 s. We did not run the old code there, or look for the cause.
