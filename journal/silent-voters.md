# Silent voters

## The problem

On 40 sites, a site was destroyed and the power was cut everywhere 50 s later. 26 shards then needed an operator: a member that
reboots must hear from every other voter, and the replacement of the lost ones had not begun. The routing replicas have the same
rule, so a small fleet also lost its sequencer, and with it the means to drain the dead site.

## Options

`LostSiteTest` plays that in the simulator. The table gives the shards that have a leader 10 s after the power is back, and the
shards that were copied meanwhile. The shards were nearly empty, which flatters the second option.

| Regions, sites in each, nodes in each | As it was | Replace after 15 s (`host_lost_after_seconds`) | Take the vote after 15 s |
|---|---|---|---|
| 1, 3, 1 | 0 of 15 | 0 of 15: there is no spare | 15, no copy |
| 1, 3, 2 | 0 of 27 | 27, by 27 copies | 27, no copy |
| 1, 5, 1 | 10 of 25 | 25, by 15 copies | 25, no copy |
| 2, 4, 2 | 44 of 72 | 72, by 28 copies | 72, no copy |
| A sequencer is active | in none | in none | in all |

We take the vote. It needs no spare and no centre, and costs two log entries. Replacing sooner would copy up to 16 GiB a shard
for each slow reboot, and the silent voter leaves only after that copy, which takes minutes.

## Why it is safe

Every replacement of a dead member already passes through a group of two, and [the restart rule](restart-rule.md) covers that. Two
voters both hold each committed entry, so either disk may still be lost. The change is followed by an entry that changes nothing, as
any is, since a member that reboots must be able to tell from its own log that the change was committed. A nominee that falls
silent loses its nomination, for it would be waited for too.

With the 15 s cut to 1.6 s, so that nearly every fault sets it off, 600 seeds of `RandomFaultsTest` and 150 of `CatalogFaultsTest` passed.

## What it costs

If a second member fails while the first has no vote, and the first returns, the two that are up are no majority. With three voters
they would have gone on, unless the first had rebooted. Nothing is lost, and the shard waits for the second, with its disk or without.
Where the catalog still has a quorum, the sequencer now [heals](overrides.md#healing-a-second-fault) such a shard.

A power cut within 15 s of the loss still waits for the lost site, or an operator.

## When taking the vote is worse than leaving it

Soak seed 61 had three sites, one of them with two nodes. A site was away for 66 s and lost its vote in the catalog. An entry must span two sites,
so the three that remained were all needed. One was destroyed 2.5 s after the site's return, and nothing could be published again, not even the returned site's vote.
With that vote left alone, three of four would have gone on.

We wanted both: that the two who remain recover from a power cut alone, and that either can go on with the one that returns. In a group of three, no rule gives both.

1. C is away, and A and B note that.
2. A stops. C returns, and B and C commit a write.
3. C is cut off, B's disk is replaced by a copy from step 1, and A starts.

A and B now see just what they would after a power cut at step 1. If they may go on there, they lose the write here, with only one disk lost. So one of the two must wait, and we
still let it be step 2: a reboot during a long outage is far likelier than a machine's destruction, and starting that machine empty ends the wait with nothing at risk.

With more voters the choice is not forced, and we had made it needlessly.

| Change | Why |
|---|---|
| A recovery may do without `(W - 1) / 2` voters, where it was `W / 2 - 1`. | An entry is on W. With W of 3, one may be absent and one lost, and the third has it. |
| A vote is taken only if the rest have a spare, or could not recover from a power cut otherwise. | Seed 61's four voters stay four. |
| A replica that loses its vote stays nominated, and gets it back as soon as it answers. | One entry and at most 1 s, where it was two entries and 2 to 3 s. |
| The status judges by the old voters too, until a change is published. | It was clean while the vote's return could still be lost. |

| Set aside, on paper | Why |
|---|---|
| Let any two of the three that remain publish | Both could be in one site, whose loss would then take published entries. |
| Let the central store vouch for the absent replica | The store may be old too, and shards have no such witness. |
