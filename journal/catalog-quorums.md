# The catalog's quorums over regions

## The problem

Every routing replica voted, and an entry was published once it had left its region. On 40 sites that took 11 of 80 replicas, so
a 404, a list or a new sequencer needed 70. The simulator showed what follows. With two regions away, or one region and one replica,
all three failed, and the fleet did not heal, because votes were taken only while 70 were present. A power cut that one region did
not survive stopped creates too. And each name that routing could not settle was sought in every shard, which multiplied the messages by nine.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Keep 80 voters, and publish at 21 | Every batch would cost twice the messages and syncs. One large region would still be indispensable. |
| One voter in each region; publish at 3, and read at 6 | With two regions away, the restart of a single voter stops every 404. Three unlucky nodes do the same. |
| Give the centre's region a double vote | Publishing would wait for the nearest other region, not the second nearest. But 404s would then bear the loss of the centre's region and nothing more, and a power cut would wait for that region. |
| A majority within each region, and a quorum of regions | It suits uneven regions. But three regions of two replicas would fail with two nodes down, which they bore before. It also changes the stored format and every rule that counts. |
| **Keep plain counting, and choose the voters by region** | Chosen. |

The chosen design changes no stored format and no step of the protocol. A quorum is still a list of voters and a number, so the
arguments for rounds, fences, recoveries and joint changes stand as they were. The upgrade is one ordinary change of voters. A new
fleet goes through the same change, so every test of a fleet with regions also tests it.

## The numbers

Say that no region has more than k votes.

- To spare f regions, publishing takes more than f × k votes, and the other regions must have that many. `RegionalQuorum` lowers k until both hold.
  With k = 1 they always do, given 2f + 1 regions.
- After a power cut a recovery does without fewer than half of a write quorum. With f = 2 that is k voters, which is a region.
  Another whole region may have lost its disks as well.
- Publishing takes one more vote where the fleet can afford it, so that a voter may restart while the regions are away.
- k is at most 3 with five regions, and at most 6 with three or four. So no write quorum is much above 8, and a small fleet keeps all its voters.

## What it costs

With five or more regions, an entry waits for the second nearest other region, where it waited for the nearest. Any rule that lets
reads spare any two regions has this cost.

On 40 sites, any 10 replicas could be down before. Now 8 can stop 404s, if all of them are among the 24 voters. Other replicas of
their regions take their votes after 15 s.

In a fleet with one large region and two small ones, the large one used to go on alone. Now it needs one of the others, since
otherwise its loss would take published entries.

## Wrong turns

- **Taking the votes of every absent region.** With five regions and two away for 15 s, the voters would shrink to three regions. If
  two others then left as the first two returned, one region would hold all that still counted. So the voters go on spanning five regions.
  The price is that a fleet of just five, with two away, bears neither a third loss nor a power cut until they are drained.
  With three regions we still take the votes, for the reasons in [silent voters](silent-voters.md).
- **Falling back to the rule by sites when two of three regions remain.** With 9 sites and 1, it would publish within the large region.
- **Letting three regions recover from a power cut without one.** It needs a recovery that does without all but two of a write quorum.
  Then an entry in regions A and B is denied if A comes back empty while B is cut off. The fleet waits in that case, and we kept it so.

## Missing names

The search of all shards starts only when a round is incomplete, so it needed no change of its own. `RegionsAwayTest` asks for 100
missing names a second on 40 sites of two nodes. The fleet sends 10,800 messages a second when whole, and 8,200 with two regions away.

## Other shapes of fleet

A later check ran the same calls at every edge of smaller simulated fleets, with three sites in each region and their distances. Regions were cut off, and then lost power.
Creates, deletes, 404s and lists worked after 3 s, and again under a new sequencer. The messages are those of the whole fleet in a second, with 100 missing names.

| Regions | Away | Messages: whole; after 1 s; after 20 s | After a power cut that one region does not survive |
|---|---|---|---|
| 3 | One | 2,557; 1,450; 1,528 | Waits |
| 4 | One | 3,213; 2,188; 2,346 | Waits |
| 5 | Two | 4,067; 2,101; 2,181 | Works within 20 s |
| 5 | One, and one replica | 4,067; 2,897; 2,848 | |
| 6 | Two | 4,841; 2,876; 3,126 | Works within 20 s |
| 8 | The two nearest to the centre | 6,708; 4,640; 4,907 | Works within 20 s |

Four regions could bear that power cut too, if publishing took 2k + 1 of their 4k votes. We only reasoned about it. Every create would then wait for the second nearest other region,
and the fleet still could not spare two. That is a steady price for a power cut in four regions at once, so the promise stays with five or more.

## Planted bugs

The simulator catches a large region that keeps all its votes at its ninth seed. We also planted a round that counts replicas with no vote.
In 150 seeds no check of answers caught it, since it needs most regions to lag at once. `LostRegionsTest` has a scenario that does.
