# A witness outside the shard

## The problem

Only a shard's own disks were asked whether it had lost anything. If a quorum of them went back to old copies, and their marks did not show it, the shard elected a leader and served
its old state. Three tests showed that: two old disks of rebooted machines, a virtual machine restored with its memory, and a fleet's first host that returned to a machine that it had left.

No system can bring back a write whose every copy is gone. It can refuse to go on as if nothing had happened. That takes a record on some other disk.

## Where to keep the record

These options were weighed on paper.

| Option | Verdict |
|---|---|
| The routing replicas, or the ledger | In a small fleet they share the shard's disks, and go back with them. |
| The backup | It is optional, and up to 10 s behind. |
| The central store | It would cost store operations for every busy shard, and the store may itself come back older. |
| A new leader asks the centre before it serves | It would close the window of stale answers, but no shard could fail over during a central outage. |
| The sequencer, which passes its record to the standbys | This was the first plan. It sees nothing while there is no sequencer, and old routing disks are just what stops one. It also needs a rule to merge two records, and only a shard can say which of two descends from the other. |
| **Each control node by itself** | Chosen. There is no hand-over and no merging, and a node with an old or empty disk cannot spoil another's record. It costs one more poll for each standby. |

The record is called a *sighting*, since "mark" already names two other things.

The first plan also sent every sighting out with every poll. That is needless, because within one term's id a higher index proves descent. A sighting is sent only after an election,
and to the host that claims to lead. That also reaches a leader that the catalog no longer lists as a member.

## Never stopping a sound shard

A leader that lacks a sighting may just have been deposed. So it only appends the sighting to its log, and whoever applies that entry judges it. The entry was made after the
sighted one had been committed, so in one history it can only come later. That argument needs no clock, and holds whichever leader commits the entry.

| Case | Why it is safe |
|---|---|
| An override, a shard's restore, a ledger founded anew | Each begins a later era. Sightings of earlier eras are ignored, and then replaced. |
| A fleet's restore | The new control nodes have no sightings, and every shard is in a later era anyway. |
| A shard's number is used again | That happens only if the whole catalog has gone back. A control node that remembers the earlier shard halts the new one, and that shard's writes are indeed lost. |
| The sequencer fails over | The witness does not know who the sequencer is. |
| A control node has an old or empty disk | An old sighting still names a committed entry. With none, the node takes the first one that it hears. |
| The upgrade from 0.3.0 | No sighting exists yet. The first is of a term that the new release has opened, so it has an id. |

## What a halt is

The first plan kept the leader in office, and had the state machine answer 503. That is wrong when the third member still has the lost writes and comes back. The leader would overwrite
that copy with a snapshot, or crash its node by contradicting a committed entry. So a halted replica leaves Raft altogether, and keeps its copy. The shard is then simply
leaderless, which the override, the backup and the placer already understand.

Three more things followed from that case.

- **Equal positions are not equal entries.** Members that went back hold the election of the same term again, so the returning member's log seemed to match theirs, and it would have
  applied one history on top of the other. Appends now carry the id of the previous entry's term. That is 9 bytes in each, and the follower looks the id up once in a term.
- **The longest log is not the best.** The halted copies have held an election since, so by position they beat the member that has the lost writes. The override now asks who has the entry that they lack.
- **A halt must not spread by hearsay.** A lone first host halts on its old disk while the members that replaced it are sound. So a replica halts only on its own evidence, and an edge
  goes on to the other members before it gives up with the halt's reason.

A halt counts lost entries, and not lost writes. An idle shard whose disks go back past an election halts too. Telling the two apart would need a second position in every shard's state,
and would spare only an operator who is already overriding the busy shards of the same disks.

## Tests

The simulator's usual judges cannot hold once writes are lost, so set-backs have a run of their own. Its judge knows of forks from the messages and disk writes, and asks the witness nothing.

At f9e43891, 4,000 set-back runs were clean. So were 1,498 of 1,500 ordinary seeds, and no shard halted in any. The other two met the known wait of a fleet's only host after a reboot in a central outage.

| Planted bug | First caught |
|---|---|
| The witness sees entries that are not committed | Set-back seed 9: a sound shard halts |
| A leader judges a sighting without logging it | Ordinary seed 359: a sound shard halts |
| The witness compares indexes alone | Set-back seed 2: a silent loss |
| The witness forgets at a restart | Set-back seed 7: a silent loss |
| A sighting of an earlier era counts | Set-back seed 5: the override does not end the halt |
| A follower ignores the term's id | Set-back seed 34: replicas differ |

The second of these escaped 1,000 set-back runs. It needs a deposed leader that has not noticed, just after a witness has seen its successor, so `WitnessTest` also stages it.

## What it costs

These are counts from `bin/simulate census` for an idle fleet of 40 sites and 122 nodes, with and without the witness. Each is for the busiest node of its kind.

| Node | Packets a second without | With | KB a second without | With |
|---|---|---|---|---|
| A host | 134 | 138 | 7 | 7 |
| The sequencer | 602 | 677 | 29 | 42 |
| A standby | 270 | 352 | 4 | 17 |

A control node's packets follow the number of sites, and its bytes the number of shards. A fleet of 1,000 nodes was not run. At about 25 bytes a shard, its 4,000 shards would send each control node about 100 KB a second.
A control node writes one small key for each shard that has moved on, and syncs at most ten times a second. A sound shard's log gets no entry, and nothing is added to a query's way but the id in each append.
