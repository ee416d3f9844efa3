# Leads, and what came of them

A lead is a suspicion that nobody had yet shown to be a bug. These were followed up after 0.4.0. "Read" means that the code was read and nothing was run, and "Journal" that an earlier fix had settled it.

## Jobs, restores and control

| Lead | Check | Verdict |
|---|---|---|
| jobs: slow statements' runs | Real processes, 71 for 60 | fixed, [slow-statements-count-attempts](bugs/slow-statements-count-attempts.md) |
| jobs: DatabaseQuotas.onUsed | Simulator, slow disks | fixed, [quota-misses-counts-in-log](bugs/quota-misses-counts-in-log.md) |
| jobs: uploads ignore quotas | Real: 200 under rows_written 0 | Not changed. An upload is documented as one write of no rows. quotas.md does not list it among what still works. |
| jobs: a job starves an app under a rate limit | Read | As promised: a job counts like any other client. 429 changes nothing. |
| jobs: insights list internal statements | Real: 24 of them for one ALTER COLUMN | Not changed. They did run, and show no literal. |
| jobs: the other five | Journal | fixed: [slow-statements-by-name](bugs/slow-statements-by-name.md), [operators-job-in-suspension](bugs/operators-job-in-suspension.md), [skipped-database-needs-lock](bugs/skipped-database-needs-lock.md), [jobs-table-hides-pragma](bugs/jobs-table-hides-pragma.md), [jobs-cancelled-job-goes-on](bugs/jobs-cancelled-job-goes-on.md) |
| Deleted database exported with the lagging copy's state | Unit test fails without the fix; NOT reproduced on real processes (16 of 16 right before it) | fixed, [lost-database-restores-older](bugs/lost-database-restores-older.md). The gap refusal stays if the backup ends before the delete. |
| restore: a place left and returned to | New RestoreTest case passes | no bug now |
| restore: a change of place during a drill | Read | A refusal for a gap, no older state. Not run. |
| restore: Ctrl-C | Real processes | fixed, [interrupt-leaves-scratch-store](bugs/interrupt-leaves-scratch-store.md) |
| restore: stale entries in a restored ledger | Read | Hints counts only entries ahead of a replica's log and later than what it has, so nothing goes back. Not run. |
| restore: empty joiner; main place's outage | Journal | fixed: [restore-region-unchecked-backup](bugs/restore-region-unchecked-backup.md), [region-uploads-need-main-place](bugs/region-uploads-need-main-place.md) |
| restore: FleetFile; forks in each place | Read | regions.md and backups.md now say both |
| control: Takeover.readStore | Read | True, and not changed: a change that got 504 can take effect at the next takeover, before any later change. retries.md's "read whether it took effect" cannot show that it never will. |
| control: the other five | Journal | fixed: [group-delete-holds-trimming](bugs/group-delete-holds-trimming.md), [organization-ends-before-its-deletes](bugs/organization-ends-before-its-deletes.md), [refused-change-ends-move](bugs/refused-change-ends-move.md), [control-reused-node-name-drops-pin](bugs/control-reused-node-name-drops-pin.md), [operator-repeat-reaches-later-organization](bugs/operator-repeat-reaches-later-organization.md) |

## Embedded replicas

| Lead | Check | Verdict |
|---|---|---|
| Named arguments | Ran it | Refused, nothing changed; now in the manual |
| RETURNING an infinity | Ran it | BUG, open, no fix tried: e2e/known/libsql-returns-infinity.mjs |
| 429 at info | Its e2e test passes | Fixed earlier; InvalidParserState not rerun |
| batch() under a rate limit | Ran 30 statements at 5 a second | Passes |
| Over 16 MiB | Read | The manual names the remedy |
| REPLACE of a parent; cdc_mode | e2e tests | Refused by the push; refused in the replica |
| Streams end after 40 s | Read Subscription only | 30 s plus one call's 10 s; late, not wrong; unchanged |

## Healings and the simulator's seeds

Two leads on healing had been fixed, and their tests pass: [the wait for the centre](bugs/healing-waits-for-centre.md) and [a damaged leader](bugs/damaged-leader-removes-only-copy.md).

| Seed | Verdict |
|---|---|
| 723253 | Override just after a power cut. Fixed: it passes with e85ab68b's change on 5110ac7f. |
| 711317, 716609 | The same, from their traces; not replayed with the fix. |
| 717385, 721143 | [A known bug](bugs/override-loses-unconfirmed-create.md): an override without one member. Such seeds still fail. |
| 713508 | The placer was still rebalancing at the 30 s limit (24 moves); nothing was stuck. Not fixed. |
| 710042 | [The lone host](bugs/lone-host-waits-for-centre.md). The five like it were not replayed. |

## SQL

| Lead | Check | Verdict |
|---|---|---|
| Base64 with a final line feed | Read | No bug. `decode` refuses it with an error, and by their source neither sqlean nor Turso's own extension decodes it. |
| The right that `ON CONFLICT (u) DO NOTHING` needs | Unit test | open, [ignored-conflict-needs-read](bugs/ignored-conflict-needs-read.md) |
| An `UPDATE` after the stream took a schema past 16 MiB | Unit test | fixed, [own-large-schema-fails-update](bugs/own-large-schema-fails-update.md) |
| A job's reduce and the quarantine | Real processes | fixed, [reduce-crashes-every-host](bugs/reduce-crashes-every-host.md) |
| `LIKE` is refused on busy cores | Read, and `RunawayTest` | No bug. Its worst case goes by the two lengths and not by the load, and the longest pattern on 8 MB runs with 10 s left. Only lengths whose product is over 10^9 can be refused early, as the limits say. |

## The lead developer's

| Lead | Check | Verdict |
|---|---|---|
| A keyed repeat after a suspension | Run | 5 s after the suspension, it gets 403 at all three edges. |
| A running request outlives a suspension | | It did, and that is [fixed](bugs/request-outlives-suspension.md). |
| An endless import | Run | It ends after 30 s. |
| A second chain of ticks in `FarReads` | Read | It cannot start, since only the tick empties the map. |
| One unrestorable shard stops the rest | Read | It no longer does. |

The leads on hot reads and on upgrades have [their verdicts](promises.md#the-last-leads) on another page.
