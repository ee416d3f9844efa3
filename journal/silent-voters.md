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

A power cut within 15 s of the loss still waits for the lost site, or an operator.
