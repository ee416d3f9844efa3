# A missing object is no proof that nothing was there

**Problem.** Two testers made five restores exit with 0 while the store still had the data that they lacked, and found that rot in MinIO went unseen. Each time, a reader took the absence of something for an answer.
The aim was that a restore gives all that was confirmed before `backed_up_as_of`, or names what is missing, whichever one object is removed, damaged or unreadable. The verdicts on options that were not built are reasoning.

No object's format has changed, so the readers' fixes hold for the backups of 0.6.0 too, and nothing waits for level 7. The one new folder, `recoveries`, is never listed by an older release.

## Pointers

| Option | Verdict |
|---|---|
| Two pointers | It fails if their folder goes, and does nothing for old backups. |
| A bundle's name says which shards it has | A new format, and names would limit the shards of a host. |
| Always read all bundles | About 3,000 reads for each listing, with 100 hosts. |
| Read them all only if there is no pointer | Chosen. A busy shard and one between leaders used to have none, so a leader now points before it removes, and leaves its pointer at the end. |

Operators used to move pointers away to restore past a gap. That no longer hides anything, so `--accept-older` took over that job.

## Notes

Two copies of each note would cost readers nothing, but would not help an emptied main place or an old backup. So readers search the other places.
A place that does not answer is passed over if the shard has any note, since a restore must not need a region that it has left. So a lost last note, an older one that remains and a silent place together still give an older state.
At first every place had to answer for any shard with no note. A restored fleet whose own regional folder was missing could then not load its shards from the lost fleet, so that now holds only if the main place has an older state.
The status and the override's check search only the main place and the asked host's own, since they have seconds to answer.

## The last object

Nothing can show that the last object of a log is missing, unless a later one names it.

| Option | Verdict |
|---|---|
| Claim a round only once the next is stored | No request, but the lag would be 8.6 s and more, against a promise of 10. |
| Put each bundle twice | It doubles the bytes. |
| A mark after each segment, and a small bundle of marks after each bundle | Chosen. Both are old kinds of object. |

The first design deleted that small bundle along with its entries' bundle. A segment that was settled at once would then have had no mark until the next round, so the mark is now held by itself.
The simulator then found, at seeds 44 and 98, that a review could copy an old mark from the bundles and delete a newer one for it. That had been hidden while segments carried the claim.
A delete's 200 does not wait for a mark, so the loss of its segment within 4 s of the fleet's loss still goes unseen.

## Damage or outage

| Option | Verdict |
|---|---|
| Know each store's error codes | MinIO's is `SlowDownRead`, which also means what it says. |
| Ask for a name that does not exist, and count a 404 as health | Keys that may list and not get would make every object seem damaged. |
| Read another object after each failure | Chosen. Marks come first, since they are in no cold storage. |

A restore still waits its minute before it judges, since a spell of refusals may hit only some keys.

## Where the debt of a recovery is kept

The placement or the shard's state would need level 7, and a fleet that is restored from an old backup stays at that backup's level. A note in the backup works at every level, and the command already reads there.
Its price is that a restore must write to the main place, unless it is told to take what there is.

## Requests

These are all requests of a minute in `BackupCostTest`, with three simulated hosts and 15 shards. Each is one run, which its seed repeats.

| | 0.6.0 | Now |
|---|---|---|
| Idle | 249 | 262 |
| Busy | 329 | 425 |

The idle fleet's are the listings of `recoveries`. The busy one adds a put and a delete for each host and round. With a check of the earlier bundle after each bundle of marks too, it was 470.
For 100 hosts and 1,600 shards that is $320 a month for the marks, and $420 for the newest objects of a backup that needs more than one page (calculated).
