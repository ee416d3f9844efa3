# What the placer balances, and how it hears

## The problem

The placer founded four shards for each host, called every host every 2 s, knew no shard's bytes, and searched all hosts
for each replica. It had to even out leaders, replicas, disk and load on 1,000 hosts, without moving anything back and forth.

## Options

All but the chosen ones were only reasoned about. [Placement](../docs/internals/placement.md) has the measurements.

| Question | Set aside | Chosen |
|---|---|---|
| Hearing of hosts | Their heartbeats to routing replicas, which cost no call. But those begin only once there is a catalog, and would delay a new fleet's first shards by a period or two. | One host answers for its site: 40 calls, not 1,000. A host that it cannot reach is called directly. |
| Replicas against bytes | A rule for each. A host with few large replicas is then too light by one and too heavy by the other, for ever. | One weight: bytes, plus a fixed part. |
| Load | Move leaders, which copies nothing. But the other members are in other sites, away from the database's users, and load changes faster than anything settles. | Leaders are only counted. Load moves single databases, within their site. |
| A new host | Move shards to it, which copies gigabytes before it helps. | It founds four empty shards, and takes followers by weight. Hot databases then come to it. |
| Whom a host shares shards with | Fixed triples, with the fewest heartbeats, but a lost host's load falls on two others. At random, with up to 16 partners. | The lightest host. Among equals, one that follows no other host of the leader's site, and then a partner. |
| A shard that is too large | Split it, which rewrites thousands of routes at once. | It sheds its largest databases, by the move that load needs anyway. |

## Wrong guesses

- Preferring partners alone looked harmless. On 40 hosts it left one following 9 shards of a single site, whose loss
  could have tripled its leaders. With the other rule first it is 5, for 6 partners in place of 5.
- We thought that a margin on each move was hysteresis enough. With sizes that wobbled by 5%, some move always lay just under the
  margin, and one still fired in the fourth minute. Weights now ignore changes of under an eighth.
- One limit of two changes at a time served the whole fleet. A lost site of 25 hosts has 300 replicas, and would have stayed
  short of a copy for 150 turns. The limit is now for each host that receives.

## Measured before release 0.1.0

In the simulator, with real control nodes and routing replicas and stand-ins for the shards: 1,000 hosts on 40 sites in 8 regions.
`mvn -Dquick test -Dtest=BalanceTest -Dbalance.regions=8 -Dbalance.hosts=25` runs it; the default is 40 hosts.

| Event | Changes, until 30 s pass with none | Shards changed | Replicas on a host of that region | Most leaders on a host |
|---|---|---|---|---|
| The fleet is founded | 0 | 0 | 11 to 13 | 5 |
| A site of 25 hosts and one more host are added | 191 | 188 | 11 to 13 | 5 |
| A site is drained | 345 | 311 | 14 to 16 | 6 |
| A site is lost | 327 | 308 | 14 to 16 | 6 |
| It returns | 395 | 361 | 11 to 13 | 5 |

In the new fleet a host shares shards with at most 10 others, and follows at most 4 shards of any one site. So that site's loss
at worst doubles the data shards that it leads, until the replicas are made anew. Leave room for that.

On 40 hosts, shards of 1 and 7 GiB took 39 changes to narrow the hosts' disks from 12 to 84 GiB to 33 to 77 GiB. Six minutes of
sizes that wobbled by 5% then moved nothing. `ReliefTest` holds the moves of databases to the same rest, on a model of one site.

## Two members in one site

Soak seed 132 had three sites of two hosts. One site was away for longer than `host_lost_after_seconds`, so its replicas were made again in the other two, and its own were dropped
when it returned. Moving them back counted as balance: two shards at a time for the whole fleet, with a clean status meanwhile. Two minutes later the next site's loss stopped 16 shards.

| Option | Verdict |
|---|---|
| Never put two members in one site | A destroyed site would leave two copies until an operator drained it. |
| Repair at once, and only move back faster | Every outage of five minutes would copy a third of the region's bytes twice, and leave it exposed for the second copy. |
| Keep the absent member as a learner beside its stand-in | The best of both, but a placement would need a fourth member that never settles. Only reasoned about. |
| Wait twelve times as long for a third site, and then move back at a repair's pace | Chosen. A site that is back within the hour catches up from the log. Until then, a node's loss in the other two stops its shards while it lasts. |

The same wait covers a host whose neighbour in its own site is only restarting. Reading also showed that a lost leader's successor was taken from the home site
even if a follower was already there.

## Moves that waited behind routine scrubs

In two of 13,000 seeds the placer had not come to rest after three minutes. A replay showed moves that stood still for 40 to 70 s.
Each waited for the scrub that must compare a shard's copies before its last independent one is dropped, and every node had five routine scrubs in its queue before that one.
The leader now says that a scrub is awaited, and each voter hashes that shard first, at the same pace. With only that change, both seeds pass at the commits where they failed: 7213 at b15ce812, and 9247 at b1c5a238.

Seed 23659 at cbfffae0 fails the same check for another reason. The heir of an override lost its disk 0.4 s after it was appointed.
The shard then rightly waits for the operator to accept the further loss, and the simulated operator never repeats the order. That is not mended.
