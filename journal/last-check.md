# The last check of release 0.4.0

A tester who wrote none of the code listed what the brief and the manual promise, recorded clients of real processes under faults, and judged the record.
The tester is a model. All runs shared one busy machine, so they say nothing about speed.

The final code is commit 536051a3. **No judged run lost or doubled a confirmed write, gave a stale read, or let a token past its rights.**
Two promises did break. A create during an override can succeed and yet never be queryable, and changes fail or come late once writes fill a lossy link.

## How it was checked

| Check | What it does |
|---|---|
| The recorder | It drives `@libsql/client` over HTTP and WebSocket and with keyed retries, `@tursodatabase/serverless`, `@tursodatabase/api`, both embedded replicas and a listener. Each write appends to a log in its database, so every answer can be set against the final log. After each run, the judge must also catch 21 lies that are planted in the record. |
| The outside checker | Two programs from an earlier round. One judges few promises at a high rate, and the other judges about 190 rules. |
| Overrides | The recorder runs while shards are overridden, with a crash, a pause or a partition among the steps. A copy with every confirmed write is always in reach, so nothing may be lost. |
| Set-backs | All hosts, or the whole fleet, reboot on old disks beside a newer backup, under writes. |
| Twins | Thousands of databases with many schemas get random SQL, on hosts with 8 MiB for their caches. Each answer must equal that of a local SQLite. |
| Reused names | Names of databases, groups, tokens and organizations are used again. Each answer must stay right through a scrub, an empty disk, an empty centre and a fleet's restore. |

Each node had a network namespace, so partitions, delay and loss acted on real packets. The recorder also ran on a cluster of `flotilla up --regions`.

## The final runs

Commit 6a54885a differs from 536051a3 only in the queue in which an edge's own hot reads wait. Where there is delay, sites are 2 to 30 ms apart, and regions and the centre up to 80 ms.
Loss is 0.5% of packets each way. An episode is one fault or several together, such as kills, pauses, partitions, lost disks and central outages.

| Run | Network | On 536051a3 | On 6a54885a |
|---|---|---|---|
| The recorder, two regions | Delay and loss | Held: 33,224 calls, 9 episodes | Held: 63,931 calls, 16 episodes |
| The recorder, `up --regions` | Delay | Held: 29,933 calls, 13 episodes | Held: 58,027 calls, 20 episodes |
| The recorder, three sites | Delay | Held: 26,959 calls, 3 episodes | |
| The same | Delay and loss | **Not judged.** It ran out of time in its sixth episode, while changes got 504. A full link is the likely cause. | |
| Overrides | Delay and loss | **Two new databases were lost before their first write.** All else held: 26,611 calls, 126 overrides | **One was lost** in the same way. The run then ran out of time, and was not judged. |
| The outside checker, high rate | Delay and loss, and no large writes | Held: 222,782 operations | Held: 355,456 operations |
| The same, with large writes | Delay | | Held: 206,176 operations. Two creates took 3.3 s on starved cores. |
| The outside checker, many rules | Delay | Held: 62,869 requests, 187 rules | |
| The same seed | Delay and loss | Stopped, in favour of the run above | **Failed** seven rules about time and availability, 881 times in 87,193 requests. Its rules about content held. |
| Twins | | Held: 93,395 statements | Held: 67,003 statements |
| Set-backs of all hosts | | | Held, three times |
| Folders and a backup of 0.3.0, after a kill | | | Held: 1,443 writes |
| A rolling upgrade to a made-up next release | | | No answer was wrong. One create got 504. |

## Each promise

The counts are of the recorder's three longer judged runs on 536051a3. Promises about time are judged only outside the faults that excuse them.

| Promise | How it was checked | Result |
|---|---|---|
| Confirmed writes survive, once each and in order. | 3,875 writes were set against the final logs. | Held |
| Every later read sees them, also on copies and in read regions. No read shows a part of a transaction, or data that is later lost. | 59,570 reads of three tables | Held |
| A refused or rolled-back write is never applied. | 645 such writes | Held |
| A sync is fresh and whole, and a listener misses no commit. | 1,804 syncs and 361 commits | Held |
| A successful create can be queried. | Each new database was queried at several edges. | **Broken during overrides**, and held otherwise |
| One object answers for a database, a keyed repeat gives the first answer, and lists are current. | 1,634 queries, 1,320 changes and 724 lists, with names reused | Held |
| Nothing succeeds after a delete, of a database or of an organization. | 1,457 and 519 calls with old tokens | Held |
| A token has only its own rights. | 1,920 tries with read-only tokens, tokens for tables and another database's | Held |
| Rotations and blocks hold from their answer. | 3,146 calls to a hot database | Held |
| A job's `done` means exactly once, and `failed` means not at all. | 3,960 checks, beside moves, cancels and retries | Held |
| Usage counts each write once, never falls, and shows no orphan. | 909 polls, and the exact total at each end | Held |
| Usage, storage limits and quotas take effect within 5 s. | 100 polls and 30 writes, and the outside checker | Held. On a full lossy link, `rows_read` twice had not risen after the outside checker's 3 s. |
| Queries go on without the centre, and cost its store nothing. | 1,810 queries in central outages; the outside checker counted the store's transactions | Held. On a full lossy link, two writes took 4 s. |
| With nothing broken, every call is served, and a change is answered within 3 s. | 6,231 calls and 206 changes, and the outside checker | **Broken on a full lossy link** and on starved cores, and held otherwise |
| An override loses only what absent members alone held, and the backup then equals the fleet. | Overrides; about 500 more on earlier commits | Held for every write |
| A shard whose disks went back halts and says why. Deletes and rotations outlast its override or restore. | Set-backs, on 6a54885a | Held. It confirms writes until a control node can reach it, as the manual says. |
| A fleet that was set back never replaces a newer backup. | One set-back, on 55925714 | Held |
| Reused names keep their meaning. | 720 answers, on af620b7d | Held |
| The README's commands and program work from a clone and from the archive. | Both were run on 4acc4764, on other ports. | Held |

## What was found

These were first seen on commits from 55925714 to 4acc4764. The open ones are [known issues](../docs/reference/known-issues.md).

| Find | What it takes | Outcome |
|---|---|---|
| A live organization got 404, and was missing from the operator's list. | Its name had been another's, and the catalog's scrub had run. There was no fault. | [Fixed](bugs/organization-name-reused.md). The same script then passed. |
| A create got 200, and the database then answered 503 until it was deleted. | Its shard was being overridden, even with no disk lost. Five times the 200 answered a keyed repeat after a 504. Once the edges had logged no 504. A short script did not reproduce it. | **Open.** It breaks the promise that a successful create can be queried. No data is lost. |
| The backup stayed stopped after the right disks were put back, and the status advised a restore. | The fleet had once run on old disks. | The advice is corrected. The backup still needs a new place. |
| A refused override advised `--discard-backup`. | The sequencer was restarting, so a plain repeat worked. | The advice is corrected. |
| An organization's delete got 504 for ten minutes, and a create got 503. | One host reached its peers, but not the centre. | **Open.** The status names the cause. |
| The outside checker's rule `heals` failed, since one follower stayed behind for all of 300 s. Every plain query was served, and no answer was wrong. | Links lost 0.5% of their packets at 20 ms, and one database got writes of 170 KB and more. The link was full at about 1 MB a second. | **Open.** The same seed passed without that database. |

Earlier tests of deleted organizations had ended within a minute, and the scrub begins after one. The recorder met it only because it reuses a name for as long as it runs.

Two guesses were wrong. The tester first blamed that 404 on an edge that was cut off, but the healthy edges gave it too.
The judge also once reported three databases that had a migration which their job did not call `done`. It had taken a database that the results left out for one that had failed, though a job leaves out those that it is checking again after an override.
That record lacked the statuses, so this cause is inferred. The judge now records them, and asks again until the job has ended.

## What was not checked

- Real power cuts, torn writes, slow or full disks, and wrong clocks. A reboot here only deletes the node's mark, so unsynced writes survive it.
- TLS, S3, faults between clients and edges, and more than one machine.
- Loads near the peak, over a few thousand databases, databases over 40 MB, and runs over twelve minutes. So nothing that takes an hour, a day or a month was seen.
- A region's restore, rate limits, vector search, insights, quarantine, the rotation of signing keys, the ORMs and the console.
- Writes through embedded replicas. Tokens for tables were tried only on plain reads and writes.
- Data and backups of 0.1.0 and 0.2.0, which only the project's own tests opened.

## Programs of earlier releases

The release's lead added these checks. Each earlier release's own tests of the API, which include its example app and Turso's clients, ran unchanged against c9bb743f.

| Release | Tests | Passed | The others |
|---|---|---|---|
| 0.3.0 | 139 | 137 | Two compare a whole answer, which now has more fields. |
| 0.2.0 | 136 | 134 | The same two |
| 0.1.0 | 107 | 104 | The same two, and one that expects a limit which has been raised |

The testers' 133 scripts ran on that commit too, and 128 held. Of the 120 that hold on 702dbc66, only `disk-known-override-delete` did not, since it [cannot run](changed-tests.md).
The four others show known issues. The data folders of all three releases, and the backups of the last two, are opened by the test suite.
