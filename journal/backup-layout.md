# A backup that keeps up, and costs a tenth

**Problem.** With 7 GB a replica, the backup failed first. An import of 2 GB left its shard 174 s behind. Each shard made 44 puts and listings a minute, even when idle.
Snapshots were uncompressed, and whole again every 42 hours. Restoring one database replayed its whole shard. For 18 TB that came to about $24,000 a month (calculated).

This page was designed before the code was written. The verdicts on options that were not built are reasoning. The [manual](../docs/internals/backups.md) has what was built.

## First, the simulator

The backup blocks, on threads of its own, so the simulator had left it out.

| Option | Verdict |
|---|---|
| Rewrite it with futures on the loop | 5,000 lines of working code, which the command line shares. Rejected. |
| Run a whole step of an uploader in one event | No fault could fall between two requests, which is where all the races are. |
| Virtual threads that take turns with the world's thread | Chosen. Every wait goes through `Threads`, and a thread runs only inside a background task. A seed replays exactly. |

Its first runs found two small wrong claims in the released code: see [the bug's page](bugs/backup-claims-too-much.md). They also showed that expiries queued without bound behind a slow store.

## Requests

A put or a listing costs as much as 250 KB of traffic between regions. The customer would have 1,600 shards on 100 hosts, and all of them change in every 4 s.

| Option | Verdict |
|---|---|
| Only share the idle marks | It meets the figure on an idle fleet, and saves nothing on a busy one. |
| One object for each host, kept for the retention | A shard's restore would read 21,600 objects a day of every host that had led it, and one shard's gap would pin the others' deleted data. |
| One object for each host, which repeats all that is not yet in the shards' own logs | A reader needs one request. But at 25 KB for each shard and round, the repeated bytes leave a saving of only 2.2 times. |
| *Bundles* with only what is new, which are copied to the shards' own logs in turn | Chosen. A host makes two puts in a round however many shards it leads. Small writes are uploaded twice, which costs a tenth of the put that it saves. |

Bundles are a buffer in front of the old layout, so retention, forks and places did not change. Three rules keep that safe, and none uses a clock:

- A section is copied to its own log before its bundle or its pointer is deleted. Anyone may copy it, any number of times.
- A leader's own log has no gap that a bundle must fill. A first design allowed one, and a reader that read bundles before the log would then have seen a gap that was not there.
- A leader confirms its leadership again after its bundle is stored. So a successor, which removes the pointer, has seen all that was claimed.

A folder gets no bundles. Its requests are free, and it keeps a layout in which each change is a file of its shard.

The listing that notices a lost object ran every 20 s for each shard. At first no form of that seemed to fit the budget, and a host reviewed one log every 4 minutes.
The mistake was to list by folder. One request lists 1,000 objects across folders, so a *patrol* now takes one such page every 10 s, and skips what its node's logs do not need. It only casts doubt, and the old review judges.
It replaced a check of one shard's last object in each round, so the requests fell. A host with 180 GB needs about an hour for a pass. Matching 0.5.0 there would take a listing for each shard again.

## Lag

Puts that overlap land in any order. If the fleet is lost just then, the store has a gap with later objects behind it, and a restore would refuse that as a lost object.

| Option | Verdict |
|---|---|
| Larger segments, one at a time | One connection's speed is the limit, and the lag grows with the size. |
| Pieces in parallel, and then a small object that names them | One more round trip and one more kind of garbage. |
| Each segment's name says how far the log was stored when it set out | Chosen. It shows a loss only if the log does not reach that far. |

An import is paced by holding back the answers to its parts. Queries are not paced, since the manual promises that none waits for the backup.

## Snapshots

| Option | Verdict |
|---|---|
| Pieces of 256 KiB, packed into large objects and read by range | The first plan. A later snapshot would name a pack for one live piece, and so keep a deleted database's bytes beyond the retention. Rewriting such packs costs what the sharing saves. |
| Changes over a base snapshot | The base keeps deleted data too. |
| Objects named by their hash | A delete that arrives late would hit the same content uploaded again. |
| Each part is one object, cut where the keys say, and shared only while all of it is unchanged | Chosen. No object outlives the last snapshot that has all of its data. |

A new snapshot still reads and hashes the whole shard on its leader. Tracking changed keys would save that, but a mistake in it would give a wrong snapshot, where this can only upload too much.

Sharing has a price: a part that rots in the store spoils every snapshot that names it.

| Option | Verdict |
|---|---|
| Read each shared part before a snapshot names it | $2,700 a month for 18 TB, which is more than all the rest. |
| Compare the listing's ETags | They are stored beside the object, and do not show rot. |
| Delete a damaged part, so that any leader sees it missing | One bad read would destroy a good last copy. |
| Read each part once a week, when its name and the date say, and put a bad one again under its old name | Chosen, for $650. It mends the older snapshots too. A leader that is lost between the find and the upload leaves it for another week. |

A damaged manifest used to stop its log's backup for good, since every review failed on it. It now brings a new snapshot.

Parts end with a database's pages, and the manifest has each one's range of keys. So an idle database could later be served from the parts that a record names.

## Measurements

Three hosts and a control node shared three cores of a machine whose load was over 60, so the counts mean more than the times. MinIO stood behind a proxy that counted. Each is one run.

| Requests a minute | 0.5.0, 45 shards | Bundles, 49 shards |
|---|---|---|
| No load: puts and listings; all | 1,792; 3,461 | 195; 315, while the placer still moved databases |
| 50 writes a second over all shards: the same | 2,431; 3,453 | 200; 328 |
| Bytes of log that those writes uploaded | 6.3 MB | 3.1 MB, in bundles and again in segments |

With the patrol, an idle fleet of 15 shards made 128 and 248. With those writes it made 219 and 333, and one of 37 shards 219 and 311. A fifth of that is each host's listing of `replaced`.

| A shard of 2.0 GB, with 827 databases | | The gain of |
|---|---|---|
| First snapshot | 740 MB in 4,554 parts, against 0.9 of the data before | Compression, 2.4 times |
| The next, after 20 rows were added to each of 9 databases, one of 34 MB | 11.2 MB in 49 parts | Shared parts, 66 times |
| Read by the export of 1.1 and 1.5 MB | 1.6 and 1.8 MB, of which 0.4 is the manifest, read twice | The index, 400 times |

An import of 2 GB with 100 ms added to each put took 141 s on those cores, and the backup was at most 5.1 s behind. Its log took 704 MB.

On an idle machine of 32 cores, three fleets ran side by side on one disk, for at most 160 s. Each version had three runs, alternately.

| Seconds | 0.5.0 | Now |
|---|---|---|
| Import of 2 GB, with 100 ms added to each put | 85, 79, 82 | 73, 68, 64 |
| The greatest lag | 71 in one run; in two it had not caught up at the end | 5.5, 5.3, 5.0 |
| The same import, backed up to a folder | 88, 67, 82 | 69, 60, 57 |
| The greatest lag | It had not caught up at the end | 4.9, 4.6, 4.2 |
| Export of a small database of that shard, just afterwards | 18 in the one run | 6.7, 5.6, 6.9 |
| Refill of 2.5 GB | 14, 10, 16 | 12, 11, 11 |
| The drain after it | Over 90 | 36, 32, 31 |

The gains of overlapping and of pacing were not measured apart. The drain is taken up [below](#drains).

An import of 10.6 GB was tried twice, with 100 ms added to each put and the fleet's folders in memory. The backup was at most 5.7 and 5.0 s behind, for 413 and 290 s. But [neither import ended](bugs/import-starts-again.md). One of 3.2 GB took 66 s, with 5.0 s of lag.

A file of empty pages showed that the pace counted the wrong bytes. Such pages take almost nothing in the log, so they never filled a segment, and the import waited for each round of the backup: it stored about 9 MB a second.
The pace now counts bytes of the log, and 1.5 GB of such pages took 23 s in all. No test covers that.

The cost at the peak was measured on an idle machine, with nodes on four cores, their folders in memory, and another fleet at work on other cores. In turn, no backup gave 34,032, 35,222 and 39,295 queries a second, and a bucket 33,672, 28,477 and 32,248.
That is 8% between the medians, and 13% between the means. The p99s at 70% of each peak were 18, 101 and 122 ms against 23, 18 and 15. Where the time goes was not looked into.

With seeds 1 to 99, the simulator found no fault in the new layout. It caught each of three planted ones at seed 1: a collector that ignores manifests, a new leader that does not copy bundles, and a sweep that does not.

A fleet that had grown did not restore there, and that was put down to old fleet files. The cause was the simulator's own: a real node shows its record to one that does not know it, and a simulated one did not. Real nodes restore.
With that mended, 35 seeds that reshape were clean. A later seed found [a late note that misled restores](bugs/late-note-misleads-restore.md), and 80 more were clean after its fix.

## Scrubs

A drain after a refill must wait for scrubs, which paused 50 ms after each 512 KiB and waited for a routine one to end. An awaited one now does neither.

A hash holds a snapshot of the whole store from its log entry on. Taking the snapshot later is not possible, since all copies must hash the same entry. So one that has waited 2 s is given up, and its leader tries again.
That works only if nodes are mostly idle, so a routine scrub reads five times as fast as before, and a leader rests after a long one.

## Drains

A drain's log showed each move holding its turn for 2 to 4 s, of which it copied for 1.3 s. The rest was a change of members, and for half of the shards a scrub. After the last move, two reviews take 2 to 4 s more.

| Seconds, for 2.5 GB | Refill | The drain after it |
|---|---|---|
| Two moves into a host at once; idle machine, in turn with the next row | 10.7, 11.1, 10.6 | 26.4, 25.3, 24.3 |
| Four | 12.2, 11.2, 10.6 | 16.2, 17.2, 18.2 |
| Four; then eight; on a busy disk | 16.8; 16.2 | 19.3; 21.4 |
| Four, with two awaited hashes at once; on a busy disk | 14.7, 13.1 | 17.2, 17.2 |
| The same on an idle machine | 13.1, 11.2, 9.6 | 20.5, 17.2, 17.2 |
| The same for 7 GB, with an import on other cores | 38.5 | 59.0 |

Eight gained nothing, probably since each host hashed one shard at a time. Two at once did not help on an idle machine either: the drain took 1.54 to 1.79 times the refill, and 1.53 times at 7 GB. So the aim of 1.5 is missed.
We had expected the fixed seconds of the reviews to matter less at 7 GB. They do, but each byte still takes longer than in a refill.
With four, another account's p99 for writes during the drain rose from 12 or 13 ms to between 16 and 25. On the busy disk it was 30 to 70. That for reads stayed at 6 to 7 on the idle machine.

## A shard's size

The placer now counts a shard as no more than twice its tables. Counting the tables alone would have changed what `shard_bytes` means for every fleet, since ordinary data takes 0.62 of its size there.
Leaving branches out of the choice of what to shed was not built: it needs each branch's own bytes, which nothing counts. `LoadMeterTest` checks the count, but the study's 60 branches were not run again on real nodes.
