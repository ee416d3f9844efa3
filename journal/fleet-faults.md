# Five faults of the fleet's control

Each was reproduced on f6cb6e1, where its test in `e2e/src` fails.

| Fault | Set aside | Chosen |
|---|---|---|
| Two fleets shared one store (`shared-store`) | A column in `flotilla_head`: adding it would alter a store that may be another fleet's. Telling an old store's owner by its nodes' addresses, which two local clusters share. | A table of its own, bound by the first claim and checked by every write. An old store is bound only by a fleet that has its first entry. |
| A clean status was no proof (`recovery`) | Comparing applied indexes at the edge, which differ by chance under load. | The leader says who is behind, the edge who is missing or in another term, and each host what the catalog expects of it. |
| Three lost disks left a shard dead (`recovery`) | Retiring the shard in the catalog. An account cannot leave its ledger shard, and the ledger would keep the lost bytes. | Founding it anew above its old terms and indexes. It replays its feed, and takes each earlier database for lost. |
| A pinned group was not pinned (`api/branches`) | A branch that is born beside its source and then moved, which serves from the wrong place or not at all meanwhile. Finishing a slow create in the background, which could bring back a name that was deleted since. | The source is copied first, and a repeat of the call finishes it. No shard of a region with a pinned group leaves that region. |
| A lone replica that was behind gave 503 (`lone-replica`) | Asking every shard for each name, as edges still do when no replica answers. | One shared catch-up from the shards' leaders, kept as hints. Groups now go to the ledger shard too, so a rotation holds. |

A node that restarted also blocked nobody until it had heard from the ledger. A set on disk is not enough for an edge: it may be
old or gone. Treating every account as blocked until then would refuse the innocent. So the edge asks the ledger itself.

## The checker

`clean-status` holds a clean status against the next fault of one node. Its first run (`bin/soak --seed 7`, five minutes on six cores
that others used too) reported one violation: six reads succeeded, but took 4.1 to 6.3 s. The logs show a second host that fell
silent for lack of CPU just then. Usage and limits, no longer excused by one node's fault, had no violation.

A second run, of seven minutes on all cores and with the optimising compiler off, passed every judge: 163,180 operations and 19 faults,
three of them a site's loss followed by a power cut.
