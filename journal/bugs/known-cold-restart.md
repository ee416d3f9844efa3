# After every node restarts under load, queries fail for up to two minutes

- **Promise:** D9
- **State:** partly fixed
- **Test:** `StarvedCheckpointTest` and `QuerySchedulerTest.butStillServesFiveAccountsInEachSecond` for creates; for what is left, `e2e/known/cold-start-serves-less.mjs`, expected to fail
- **Cost:** while a young node is crowded, most creates get 429, as all did on 0.4.0

Known bug 5.3. New JVMs serve far less than warm ones while they compile. Five nodes on three cores failed queries for 15 to 30 s at 7,000 a second, and 40 sites for two minutes.
A fault is excused for only 10 s after its end.

**Creates.** They came back after 22 to 29 s, where an earlier release took 7 to 9. In its first minute, a crowded node refused every create, to leave more time for queries.
We had it serve five a second of each account. We took that for the whole cause, and were wrong: timed again, the recovery was no quicker.

The logs showed that creates worked from about second 8, and failed once more at about second 20. Every commit of the fleet then stood still for over 2 s, while the loops ran.
We first suspected the store's sweep, which comes after 20 s. The threads' states showed the checkpoint instead.

A busy loop takes many seconds to prepare its first checkpoint, which by then has 63 to 74 MiB. Syncs wait while over 48 MiB are unwritten. And the checkpoint's thread gets a tenth of a busy core, since no query was thought to wait for it.
Such a checkpoint is now written by the sync thread, in 0.4 to 0.5 s.

| `bin/load usual --databases 12000 8000 crash`, on a shared machine | Seconds until 99% of creates succeed | The same of queries |
|---|---|---|
| 0.4.0 | 25, 23, 24 | 22, 20, 22 |
| Five creates a second | 10, 22, 23, 22, 26, 26, 14, 24, 23 | 24 to over 40 |
| And the checkpoint on the sync thread | 5, 5, 6 | 31 to over 32 |

**That share was too large, and was mostly undone.** The load has 300 accounts, so it refused no create at all, and queries came back 10 to 20 s later than on 0.4.0.
Queries are the main job, and far more of them failed than creates were saved. A crowded young node now serves five creates a second in all, each of another account.

| `bin/load usual --databases 12000 8000:20 crash:45`, on five cores of a busy machine | Seconds until 99% of creates succeed | The same of queries |
|---|---|---|
| 0.4.0 | 22, 26 | 19, 24 |
| Five creates a second for each account | 5, 7 | 45 or more, 39 |
| Five for the whole node | 23, 30 | 21, 28 |

So creates are again as late as on 0.4.0, but for those few. These hosts lack the CPU for both.

**Queries.** While their code is compiled, these hosts serve 65 to 85% of a load that is half of their peak, and refuse or hold the rest. No order of admission can serve more than that, so only speed would help.
[Cold starts](../cold-start.md#a-restart-of-everything-under-load) has the tries at it.

The tester of the bound on all accounts' creates found that the busiest accounts take them. A quiet account got 429 for 19 of 20 creates, and for none before that change. No fix was tried, and it has no test.
