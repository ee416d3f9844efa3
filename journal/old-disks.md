# What a replica may conclude from disks that could all be old

Release 0.5.0 had four open losses with one cause: a replica took the word of peers that could have gone back with it. Three had a "proof" that no fix was possible.
Each proof assumed that more must work without the centre than the brief demands, which is only queries to existing databases. An independent tester showed all four on real processes of 0.5.0, and the same scripts now pass.

## The members

A replica that is blank or known to be old, and has no confirmed leader's answer, asks a quorum of routing replicas for the membership with which the last move ended. It asks after its peers have answered, so the result is at least as new.

| Option | Verdict |
|---|---|
| A removed member keeps its successors | It did already. The trace showed that the member had been emptied since. |
| Compare with the placement's lists of names, which needs no new field | On paper: a shard that is moving back to its former members passes that check. A catalog that is behind would also stop a sound recovery. |
| Publish the committed membership | Chosen. It is true whoever carries it, so a stale catalog does no harm. |

For moves from before level 6, the placer asks a member for its committed membership, and publishes that if it matches the placement. It asks only of shards whose placement has replaced another, so it stores nothing of its own.
A move to the same members would have needed no new code, but it does not end while one of them is down.

## A restart

A replica under its mark stays a follower, and drops all but probes and statuses until every other voter has answered, or else the catalog. We did not make that a role: a replica that does not "take part" changes an override's proof of no loss.
Holding back only votes and testimony would not do, since a leader of the old era that was merely paused needs only acknowledgements.

## Routing replicas

One condition in `Voter.recover` replaces the rule for empty replicas. Placements are exempt, because a shard may need them to recover.
It first replaced the mark's note for the catalog too. A replica whose mark showed it to be old then counted for placements, which it had not in 0.5.0, so that note came back.

The trial of this rule had missed two things. A second test demanded a sure answer after a power cut. And three tests took a clean status for sure replicas, as an operator would, so the status now names an unsure one.

## Young databases

| Where the doubt could live | Verdict |
|---|---|
| In the leader, if no outside witness has answered | Wrong. A routing witness polls once a second, so it answers without having seen the create. The tester's script showed that. |
| In the lives of the last membership entry, with no new field | On paper: any change of members would end the doubt, such as taking a silent voter's vote. |
| In a stored flag that goes with votes and heartbeats | Chosen. It outlasts restarts and failovers, and the leader may be the one member that never rebooted. |

Refusing the create was not enough. A look-up by name asks the shard whether it has the database, and took its "no" for a 404. An unsure shard now answers 503.

The expected failure still failed with the fix. It cuts the power while the shard's answer is on the wire, so the sequencer itself delivers the create again. We could mark every such create as lost, as an override does.
But a plain power cut would then spoil the creates that were under way, and their retries would get a database that cannot be queried. So that case stays as a limit.

A witness used to wait 100 ms before it stored a sighting. With a pause of 10 or 40 ms between syncs, a create, a write and a delete cost 29 syncs in the simulator, and not 28.
Syncing the first sighting at once and then every 100 ms stays at 28, and in between each sighting shares the sequencer's own syncs.

## The second mark

It is a late copy of the mark and its history, and comes back after a reboot only as history. So it needs no rule of its own, and cannot vouch for anything.
A copy of the last point alone would have missed the most usual snapshot, one of a machine that is off. That copy is not behind, and only the shards that have gone on since show it to be old.

It is not mapped and written at each sync, since a stalled system disk would then stall commits. It is not synced either, but for a change of its history.
The unit and `flotilla up` name its folder by a variable, because release 0.5.0 would refuse a new option after a rollback.

The longer wait for a witness begins once two voters are unsure, and not only when all are. Two old disks beside a third that is behind are the likelier case.
