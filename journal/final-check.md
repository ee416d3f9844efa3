# The last check of release 0.6.0

A tester who wrote none of the product recorded clients under load and faults, and judged each record against the promises. The final code is 3d7ab919.

**No run showed a wrong answer, or a loss beyond what the manual allows.** Some deadlines were missed on busy cores, and they are listed with their runs.
Reading the code found one token that reached past its rights. That was [fixed](bugs/recovered-copy-enters-prefix.md) before the final code.

## Method

The [outside checker](outside-checker.md) starts real nodes and a real PostgreSQL, each in its own network namespace, and uses only the public API and the command line. Edges had two or three client loops in every run.
On the final code, all nodes and clients of a run shared five to seven cores, partly with other work, so no wait here is a measure of speed. The checker is not in this repository.

It has three kinds of run. A *fast* run judges the brief's promises at 1,000 to 2,000 queries a second. A *wide* run has up to 283 rules, over every feature. A *disaster* run is new: it loses confirmed writes on purpose, and judges that no more is lost than the manual says.
Wide and disaster runs also falsify each rule's first 20 answers, and every rule caught every such lie.

These faults and conditions are new since the last record:

| Fault | How it was made |
|---|---|
| A slow, stalled or failing disk | A preloaded library delays a node's syncs by 20 ms to 20 s, or fails them. |
| A clock jump | The same library shifts one node's wall clock by 3 s to 20 hours, or every node's by up to 10 minutes. |
| A full disk | Each host has a file system of 4 GiB in memory, and another program takes some or all of its room. |
| Cold tables | The kernel is told five times a second to forget the nodes' table files. |
| TLS | Between nodes, and from clients |
| A bucket | MinIO, which is also paused and killed |
| A halt | Two disks go back with both marks, to just after the third host stopped. The newer disks are then put back, and the shards are overridden. |
| An override that gives writes up | One host stops, the others go on, and then one of those loses its disk and the other stays away. |
| A lost shard, region or fleet | Its nodes are killed under load, and it is restored from the backup. In some runs a node is killed during the restore. |

## The promises and their rules

The fast runs judge the brief.

| Promise | Rules |
|---|---|
| A confirmed create can be queried, and only one object answers for it. | `created-is-queryable`, `one-object`, `idempotency`, `lists` |
| A create may be refused, but never hangs. | `management-deadline`, `no-hung-call` |
| Queries never wait on the central store. | `available-without-centre`. Wide runs also read PostgreSQL's own count of transactions, through a restart of every site. |
| Confirmed writes survive, and every later read sees them. | `durable`, `fresh-reads`, `atomic`, `refusals`, `intact`, `branches` |
| A confirmed delete is final. | `deleted-stays-deleted` |
| Each write is counted once, within 5 s. | `usage-exact`, `usage-on-time` |
| Storage limits hold within 5 s, and never refuse a read. | `storage-limits`, `limit-lifts`, `reads-never-blocked` |
| The fleet recovers with no operator. | `heals` |

The wide runs judge the manual's earlier features, each against an exact model of its clients: branches, restores, moves, imports, exports, streams, keys, tokens, settings, quotas, jobs, live updates, embedded replicas, hot reads, read regions, the audit list and every protocol.
The rules for this release's promises are new:

| Promise | What the rule checks |
|---|---|
| A checkpoint has every write that was confirmed before it, and always reads the same. | It is made beside a writer. Each later branch or restore from it must give one and the same state from that call's span, after moves, `VACUUM` and the end of a history of 5 s. |
| Checkpoints need no centre, and go with their database. | The list equals the model's. A deleted one restores nothing, and a branch or a later database of the name has none. |
| A branch of the schema has no rows. | It has the tables, the index and `user_version`, and nothing else. |
| An end user runs only stored SQL, as themselves. | Three users share keys, and each reads exactly their own rows. SQL, exports, edits of operations, forged sign-ins and other databases are refused. |
| An operation is one transaction, and a keyed call is applied once. | A failed `require` leaves nothing. A repeat gets its first answer after edits, moves and restores. |
| An edit of an operation holds for the next call. | Every edge gives a version from that call's span, also when `who` changes. No call works after a rotation or a delete, or under `block_reads`. |
| A narrow token reaches nothing outside its terms. | Tokens with random terms make ten kinds of call, while one name passes between two groups. Their lists and usage name nothing else. |
| What a narrow token mints ends with it. | After its expiry or revocation, those tokens fail. |
| The D1 binding applies a call whole, and at most once. | One answer in ten is dropped. Each batch is there once, or was refused, or threw an error that says it may have been applied. |
| The backup's new layout has all that is confirmed. | `backup export` under faults equals the model, or says that it may not. `backup verify` passes at the end. |
| A restore loses only the last 10 s, with a region's own place too. | Each database is a whole prefix of its writes, with all from before `backed_up_as_of`, and that time is at most 11 s old. Only a later create may be lost. |
| No restore or override undoes a confirmed delete, rotation, setting or revocation. | Each is tried again afterward. Checkpoints from before keep their content, and usage counts exactly the live databases. |
| An override loses only what absent members held, and that can be salvaged. | All from 3 s before the surviving host stopped is there. Every write that was given up is in a file from `shard salvage`. |
| A shard that has lost confirmed writes halts. | The status says so, no read is stale meanwhile, and nothing is missing after the override. |
| A WebSocket's answers stay whole, also when it changes loops. | Answers of every size match their requests. A moved socket keeps its stored SQL and its token's rights. |

## The runs on the final code

Each is a single run, and none was repeated to get a pass. An episode is one fault, or a few together, until the fleet has healed.

| Run | Seed | Requests | Episodes | Verdict |
|---|---|---|---|---|
| Fast: a used fleet of 9219f978 rolls forward, back, forward and through the finalize, with a backup | 441 | 1,263,235 | 11 | No violation. All 816,833 plain queries were served. The longest waited 4.9 s, beside the full CI. |
| Fast: clock jumps, and full, slow, stalled and failing disks | 446 | 568,883 | 12 | No violation. 7.4% of plain queries were writes that a full disk refused. |
| Fast: round trips of 37 to 64 ms, with 1% loss and repeated and reordered packets | 451 | 219,868 | 5 | No violation. 53 queries got 503 when every node was killed. |
| Fast: 12,000 databases with cold tables, through reboots and kills of every node | 426 | 340,602 | 4 | No violation. After the kills, 4,612 queries got 429 and 38 got 503. |
| Wide: TLS, a bucket, and random faults | 445 | 352,150 | 14 | Five late answers (a) |
| Wide: two regions 60 to 93 ms apart, 0.5% loss, and a backup place for one of them | 447 | 294,997 | 12 | One rule of progress failed (b). |
| Wide: a halt and two overrides | 444 | 156,306 | 3 | One create was marked as lost (c). |
| Wide: only the write lock's queue and plain queries, through failovers and central outages | 449 | 29,987 | 5 | No violation |
| Wide: the new features and moving WebSockets, with TLS and clock jumps | 450 | 1,102,152 | 4 | No violation. One edge moved 1,884 connections. |
| Disaster: all shards, and then the fleet, from a bucket, with TLS and a kill during each restore | 442 | 29,228 | 2 | No violation. The backup was 3.9 and 4.1 s behind. One `shard restore` had to be run again, since its edge was killed. |
| Disaster: a region, from its own bucket | 448 | 13,489 | 1 | No violation. The backup was 4.8 s behind. |
| Disaster: overrides that give writes up | 443 | 29,122 | 2 | No violation. All 88 databases that lost writes were salvaged whole. |

- **(a)** The workload queues ten transactions of 200 ms on purpose. Four of them got the lock after over 3 s while a control node was down, and one single write took 1.5 s, where the rule allows 1.3. Both rules held in runs 447 and 449. Busy cores are the likely cause, but that was not proved.
- **(b)** The rule wants copies in the leader's region to serve 500 reads of the hot database, and they served 183. So this run says little about such copies. The rule held in runs 444 and 445.
- **(c)** The create was sent while its shard was stuck on old disks, and never got 200. The runbook says that an override may mark such a create as lost.

## Earlier runs of the same day

Twenty-four more runs, of 6.7 million requests, were on 2eaa34fe and four commits after it. I stopped three others early. The machine had about three times as many runnable threads as cores. They included restores straight after a finalize and straight after each other, a region restored there and back, and a roll with faults between its steps.
They showed no loss and no wrong answer about data. Their violations were these:

| What was seen | Verdict |
|---|---|
| After a reboot with 12,000 databases and cold tables, that node's edge answered in up to 41 s, and a create took 12 s. The other edges' median was 4 ms. | Late, on starved cores. I guessed that the rehearsal's threads held the node up. With 3,000 databases, the longest waits were 5.6 and 8.9 s with the rehearsal, and 2.4 to 6.1 s without. So it explains only a part. On the final code and quieter cores, run 426 had the same seed and load, and its longest wait after a reboot was 2.5 s. |
| 30 of about 13,000 queries near one node's fault took over 2 s, in four runs. The longest took 9 s. | Late. Most went to the edge that had just restarted, or called an operation that was being edited. |
| The lock's queue was late 12 times, and copies served too few reads in three runs. | As in (a) and (b) |
| A change got 504, and the audit list had 503 for it. | The list has the status that the call reached afterward. It was seen once, and the manual now says so. |
| An operation got 503, since it "keeps changing". | The workload edited it five times a second over distant links. The workload now edits less often there. |
| A job was `done` before and after a read of its results, and three of those were `under_way`. | The checker's fault. An override has a job check its databases again, and that fell between the calls. The checker now waits for it. |
| Writes got `BLOCKED` on full disks, and one large write got `SQLITE_FULL`. | The manual allows both. The judge now allows the first, while the disk is full and for 10 s more. |

Three of my own setups were wrong at first. Two old disks with the third host down do not halt, but wait for it. A fleet of two regions has no sequencer once one is lost, so it cannot restore that region. A generator made invalid names for checkpoints.

## The changed tests

I read every change to a test or a meter from 2eaa34fe to 3d7ab919, and the two fixes for tokens. Both fixes also hold on real nodes, under the scripts that had shown the bugs.

| Change | Verdict |
|---|---|
| `busiest.ts`, `PlacementTest`, `ArchitectureTest`, the simulator's `MemoryStore`, `bench site`, and the last check of `bin/compare` | Stricter |
| `bin/compare` repeats a statement that got `OVERLOADED` over a WebSocket | More lenient, since that used to end the run. It now matches HTTP, and the wait counts. |
| The expected failures in `OverrideTest`, `OverrideCrashTest`, `CommitClockTest` and `LostUploadTest` | Sound. Each names the failure that it expects, and none replaces a test that passed. |
| All others | They add cases, or change only names and folders. None was deleted. |

## What was not judged

- **Scale and long times.** The largest fleet had nine nodes and 12,000 databases, and the largest database had 40 MB. No run lasted over eleven minutes, so nothing shows that keys and history last a day.
- **Deadlines on idle machines.** Clients also called restarted edges without asking `/ready`.
- **A real power cut.** A kill leaves the kernel's cache whole, so torn writes, lost syncs and corrupt stores were not tried. Nor were monotonic clocks that stop or drift, or machines restored with their memory.
- **Restores to a time, usage by the hour and expiry under clock jumps,** and usage in the wide runs under full disks.
- **Drains,** adding nodes, changing a backup's place, buckets with versions, damaged backup objects, and a region that is only cut off while it is restored.
- **The content of databases that a restore brings back** after a delete. Only the script for the token's bug read one.
- **The stated limits of the promises,** such as old disks with no witness in reach, and the known issues.
- **Parts of the new features:** checkpoints' storage bytes, `jwks_url`, end users' `changes`, narrow tokens' jobs, and the D1 binding under its ORMs or beside D1 itself.
- **Features with no rule:** pushes, foreign keys that are turned off, vectors, functions, insights, quarantine, `flotilla mcp`, the console, proxies, Kubernetes, and the rotation of keys and certificates.
