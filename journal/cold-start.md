# Cold starts and planned stops

## A cold JVM

**Problem.** A fresh node loads its classes on the loop, and compiles for a minute or more.

Measured on five nodes of two processors each (`-XX:ActiveProcessorCount=2`), restarted together, and
then given 500 new databases and 10 s of 1,500 queries a second. The 32-core machine was at a load of
about 70, so the times are several times those of a quiet one, and only the ratios mean anything. Two
runs each, alternating.

| | Plain | With a JDK AOT cache |
|---|---|---|
| Until a node listens | 10.6 and 7.7 s | 5.0 and 4.0 s |
| CPU of all nodes by then | 33 and 31 s | 21 and 20 s |
| CPU of all nodes for that first load | 82 and 69 s | 68 and 59 s |
| Its p99 for reads | over 10 s, and 8.0 s | over 10 s, and 1.4 s |

The cache halves the start. The guess that its method profiles would remove most of the compiling was
wrong: JDK 25 stores no machine code, and the first load costs only about 15% less.

That cache was first made by a script, which an operator had to run after each upgrade, and the fault harness ran without it.

## A cold fleet that is short of CPU

**Problem.** The checker saw 429s and late creates more than 10 s after a restart of every node. A fresh fleet of seven JVMs on 4 cores,
given its 400 transactions a second, shows the same. Compilers took 46% of the nodes' CPU, and the loops waited for a core three times as
long as they ran. So the guess was that compilers starve the loop, and that a lower priority would cure it. It was wrong: the code that
the loop runs meanwhile is the trouble.

One run each, on a machine whose other cores were busy, so only large differences count. All but the first two have the new
[order of the write queue](write-queue.md#the-order-of-the-queue). Those two had load for 6 s, and the rest for 18.

| JVM | Read p50 in ms: first 4 s; seconds 8 to 12 | 429s and 503s | Slowest create or delete |
|---|---|---|---|
| Plain | 1,944; 611 | 30 | 2.2 s |
| Thresholds of C2 ten times as high | 2,457; 534 | 6 | 2.9 s |
| Both compilers at nice 19 | 1,983; 2,960 | 895 | 4.1 s |
| C2 at nice 10 | 2,702; 991 | 1,264 | 3.3 s |
| The same, with unprofiled code while C2 has a queue | 2,171; 907 | 2 | 3.3 s |
| C1 only, twice | 593; 102 and 973; 70 | 0 | 1.5 s |
| A cache recorded with C2, twice | 1,611; 147 and 2,406; 507 | 1 and 5 | 3.0 s |
| **A cache recorded without C2** | 1,578; 221 | 0 | 2.4 s |
| The same, with the higher thresholds and less delay for unrecorded code | 848; 126 | 0 | 1.1 s |

C1 alone wins because its code does not count calls and branches, but it gives up the peak. A cache gets near it: JDK 25 compiles a method that
was recorded at tier 3 with no profiling, and profiles it only after 50,000 calls. The rehearsal's own profiles then also stay out of the final code.

| Who makes the cache | Verdict |
|---|---|
| Every build | Reasoned only. It takes most of a minute, and the first `up` would wait for it. |
| The release | Reasoned only. It fits one exact JDK build, which the archive does not carry. |
| A node records its own traffic | Reasoned only. What it happens to get may miss most features, and writing the cache stops the JVM for seconds. |
| A node rehearses before it listens | Reasoned only. It spends the same CPU sooner, and lengthens every recovery. |
| A node runs a rehearsal in a second JVM, five minutes after a start without one | Released in 0.1.0. Nothing waits for it, but it took 850 MiB and a core or two from a node that was serving, outside any budget. |
| The systemd unit runs `flotilla warm` before the node | Chosen. The memory is free then, and the first start has a cache too. The node is down a minute longer, once for each upgrade, unless the operator has run it before. |

The first rehearsal began before the shards had leaders. Its load failed at once, and it still wrote a cache, of a fleet that had never run a query.
Now an exception fails it.

## With the new query path

Five cold JVMs sized for two cores each shared six cores, and were given 15,000 queries a second. The machine's load average was 29 to 44, so the
waits say nothing, and only the compilers' work is given. On each host they took about 0.9 of a core for the first 10 to 15 s, a fifth to a third of one for the
next 15, and then a tenth. With a cache the cluster was up in 6 s and not 10, and the compiling was no less.

The guess was that C2 is kept from the hot methods by what it compiles at the start: annotations, jar manifests and method handles. Its log said no. That
work is over after 5 s. The next 20 s go to the query path itself, in methods that inline up to 12 KB of bytecode and are mostly compiled twice.

| Option | Verdict |
|---|---|
| Little inlining at first, and more later | Not built. The JVM's limits on inlining are fixed at its start, and no directive changes them. |
| Parse only `node`'s own options | Kept. Without a cache, a start took 7.1 s of CPU against 8.1, as medians of ten in two alternating sets. |
| Take the shards back over 5 s, and not in one tick | Kept, on reasoning: the first shard's queries have the host's path compiled before the rest come. Its effect on the waits is not measured. |

## A restart of everything under load

**Problem.** Answers took 80 to 120 s to come back, where the first release had taken 24. The guess was deoptimisation, or slow profiled code that waited for C2.
A host's log of compilations showed neither: 162 deoptimisations in 80 s, and only 100 methods at tier 3 in the first 40. There were two other causes.

**The cache's profiles.** A rehearsal at tier 3 saves its counts. So each method that had run 5,000 times there, even one of the load generator's JSON library or of reading
manifests, went from tier 2 straight to C2. The section above was wrong to say that they wait for 50,000 calls. C2 then worked from a node's
first second, in the rehearsal's order and not the traffic's. A rehearsal at tier 2 saves no counts, and that claim becomes true.

**The log.** A killed node applies up to 40 MB of its log again, and leads nothing until it has. That got 0.5 ms of each turn of the loop, while the queries
that waited for it made the turns long. Each slice also read 256 KiB, which took longer than what it applied. Twenty seconds after a start with C1 alone, the loops were full, nothing
was answered, and 6% of their time went to applying. A backlog now gets half of the loop, and is read in pieces of 16 KiB.

Five nodes sized for two cores each shared three, and were killed and started together under an open loop with 20 creates a second. Six such clusters ran side by side
on 32 cores. Each row is one run. The columns are the share of the offered queries that got a right answer, in %, which passes 100 while a backlog clears.
Nodes listened after about 5 s.

| 7,000 queries a second, 3,000 databases | 5 to 10 s | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 35 to 40 | C2's CPU in 40 s |
|---|---|---|---|---|---|---|---|
| Rehearsal at tier 3 | 0 | 3 | 3 | 0 | 8 | 41 | 48 s |
| | 0 | 2 | 5 | 5 | 37 | 71 | 51 s |
| **Rehearsal at tier 2** | 1 | 22 | 29 | 64 | 100 | 99 | 24 s |
| | 17 | 57 | 98 | 100 | 99 | 100 | 23 s |
| That, and C2 only after 200,000 calls | 13 | 39 | 68 | 94 | 99 | 100 | 14 s |
| | 6 | 78 | 110 | 100 | 99 | 100 | 15 s |
| After 500,000 | 23 | 62 | 98 | 97 | 102 | 100 | 14 s |
| Less inlining | 0 | 26 | 75 | 98 | 100 | 100 | 18 s |
| No profiling while C2 has any queue | 25 | 60 | 99 | 94 | 105 | 100 | 23 s |
| C2 at nice 10 | 1 | 52 | 96 | 88 | 99 | 100 | 21 s |
| C1 alone | 42 | 106 | 97 | 103 | 99 | 99 | 0 |

The variants of tier 2 differ by less than its own two runs, so none was kept. A higher threshold also keeps the code of writes and creates slow for longer: at 35 to 40 s
a query cost 291 to 328 µs with one, 278 to 284 without, and 332 with C1 alone.

An earlier round, at 10,000 a second with a rehearsal at tier 3, showed that neither fix is enough alone. With the log's fix and without it, C2 kept the fleet under 30% for all of 50 s.
With C1 alone, the fix's own gain was within the noise there, perhaps since a small log was left to apply. Ten times the thresholds of tier 4 helped, by hiding the rehearsal's counts, and that gave the clue.

With the rest of that day's changes, side by side on 4 cores each at 3,000 queries a second, the last query failed within 15 s, against 30 before. C2 took 22 s of CPU in the first minute, against 81.
They also leave the longest line out of their crowd. At first they did not, and other tenants then got 429 beside a hot database's backlog: see [floods](floods.md#in-the-region-again).
**The runs of 22 s came before that change and before the last one to the refusals a turn, so the final code's figure is not measured.**
The price is that less is optimised by then: a query cost 590 to 620 µs, against 510 to 520.

**What is left.** A start costs a node about 2 s of C1 and 1 s of its main thread, and its code is C1's for the first minute. JDK 25 cannot save machine code. So a node that starts on one busy
core does not reach 80% of its warm peak in 15 s.

## A restart at half of the peak

**Problem.** Three hosts of one core, killed under 6,250 queries a second over 36,000 databases, answered 99% only after 31 s. Their logs and profiles, on a busy machine, showed where that went.

| Seconds | What a host does |
|---|---|
| 0 to 4 | It starts. The first compiler has 30% of the core. |
| 4 to 8 | Elections, and its log. One shard had no leader until second 11. |
| 8 to 22 | It wakes databases, which takes 25 to 45% of the core. The second compiler gets 5%. |
| From 22 | It is a little short of CPU, and refuses the busiest databases' queries, which are the cheapest. |

| Find | Change | Its own evidence |
|---|---|---|
| In 5 of 8 restarts, one host lost most of its shards, mostly by listening 0.3 to 0.9 s after the others. In 3, an overloaded leader kept one of them for 30 s. | The others wait for the home as long as their log would take to apply, and 2 s at most. An idle shard waits no longer than before. | In the next two restarts, all 24 first elections of data shards went to the home. |
| Followers' logs had two thirds of the time for applying. | Leaders' logs go first. | Not timed alone |
| The loop stood still for up to 2 s after elections. All calls that had waited for a leader went on in one task. | They go on 16 in each turn. | Not timed alone. Stalls of up to 1.2 s remained, at a load average of 70. |
| A worker that waits for the core looks stalled, so up to 64 could compete with the loop and the first compiler. | Beyond one for each core, the next must be wanted for up to 8 ms. | Not timed alone |
| Lifecycles take a quarter of the CPU, and were never refused. | In its first minute, a node that many accounts crowd refuses creates. | See below. |

Builds with and without these changes, and those to the [background work](background-work.md), alternated on a busy machine, at 5,000 queries a second. No answer was wrong.

| Each of three runs | Without | With |
|---|---|---|
| Seconds until 99% of queries are answered | 28; 28; 24 | 18; 21; 21 |
| The same, of creates | 11; 29; 6 | 21; 23; 24 |
| % of queries answered in seconds 15 to 20 | 83; 82; 84 | 96; 92; 93 |

So creates pay for it. Refusing creates at any overload was set aside on paper. It would starve them for as long as the overload lasts, and would raise the measured peak without serving anybody more.

### What lost

Three minutes after a start, 30% of the loop's and the workers' time was still in the first compiler's code, and 23% in the second's. The cache holds a method back for 50,000 calls, which for a lifecycle's code is 40 minutes.
So a rehearsal with the second compiler's profiles was tried again, with 100 lifecycles a second for 20 s. On one host of three, on a busy machine, it made the loop 10% cheaper and had finished compiling after 80 s.
**That did not hold on a quiet machine,** where the rehearsal had 32 cores, and so other threads and paths than a small host. These clusters ran side by side, once, at 4b5e3b75, which is not on the main branch and refuses no create.

| Killed under 6,250 queries a second | % answered in seconds 5 to 10, and each 5 s to 30 | 45 s after a restart, at 5,000 a second: µs a query on the loop; compiling | 80 s after |
|---|---|---|---|
| The cache as it is | 85, 80, 76, 76, 77 | 356; 104 | 317; 30 |
| With profiles | 89, 86, 82, 77, 84 | 335; 164 | 314; 84 |
| That, with the second compiler at the usual priority | 44, 30, 39, 53, 70 | 294; 68 | The disk stalled. |

The profiles also double the rehearsal's CPU. Five clusters had just been filled on one disk, which spoilt an earlier crash in the same run: all of them answered under 65% until second 20.

Lower thresholds (`Tier2ProfileDelayFactor=10`, `Tier4InvocationThreshold=1500`) made one host's lifecycles about 8% cheaper than its neighbour's in the third minute, for twice the compiling in the first.
With similar ones, two restarts took 25 and 17 s. That was on a busy machine, and their cost to a young node's p99 was not measured, so they were not kept.

### One host of six

`bin/load usual --hosts-per-site 2 5000:40 11000:70 kill 11000:15` ran once at 4b5e3b75, beside those clusters. The rate is a guess at half of the peak. The run's time ended before its check of the answers.

| p99 in ms | |
|---|---|
| Reads, before the kill | 20 |
| In the minute of the kill, databases led elsewhere | 46 |
| Those that the host led | 384 |
| Reads, in the 15 s after the host was back | 2,851 |

So the return cost far more than the kill. The likely cause is that a cold node gets its clients back at once, and its shards within 15 s.

## An idle node

Each periodic timer had a phase of its own. Now they share the process's ticks (`runtime.netty.Ticks`), and the JVM's search for unused locks is rarer.
Three idle sites, side by side on a busy machine, a few minutes after their start, for 20 s:

| A host | Wake-ups a second | Of them, the loop's | The loop's CPU, of a core |
|---|---|---|---|
| 0.1.0 | 128 | 106 | 2.0% |
| With shared ticks | 88 | 73 | 1.8% |

What is left on the loop is 20 ticks, since the transport's is 50 ms, and messages: 40 a second of Raft's, 10 of the feed's, 10 probes of shards and 10 about quotas.
Nodes could tick together and so get those in one wake-up, but their elections would then tie. Turning G1's concurrent refinement off spares 9 more, and was not worth a risk to the pauses.

## The first create

One create took 3.04 s on an edge that had just started. Its waits were each bounded, 0.7 s for the token and 2.2 s for the sequencer, but
they added up, and neither counted the time before the node's loop took the call. On one core with no cache, a create sent as the port opened took 0.5 and 1.2 s,
against about 0.04 s afterward. In the first, 750 classes were loaded meanwhile, and all but about 20 ms passed before the answer was known.

| Option | Verdict |
|---|---|
| Rehearse a create before listening | Reasoned only. It lengthens every recovery, and does nothing for a loop that is late for another reason. |
| Start the sequencer's 2.2 s at arrival | Reasoned only. A call that was 1.2 s late would be refused, though it needs a tenth of that. Its timer would still be on the busy loop. |
| One more timer, on the connection's loop, from when the kernel received the request (`TCP_INFO`) | Chosen. It also counts the listener's queue and the loading of classes. One flag, which either loop may set, tells 503 from 504. |

A timer cannot fire in a process that is not running, so a stall of over 0.4 s just then still breaks the promise.

## Searching for a leader

Eight restarts of everything in three minutes still gave turns of 2 s, and elections caused by them. Each query that had no leader asked all three members
every 40 ms, with its whole payload: 75 calls a second for each waiting query, to the nodes that were trying to hold an election. In the simulator,
1,000 queries that wait 2 s now make about 4,000 calls, because after its first pass a query leaves the search to one scout for the shard.

The same runs showed 503s with nothing broken. The 5 s for the search ran from the start of the call, so a write that had queued for 9 s
had none left when its leader handed the shard back to its home.

With both mended, the eight restarts passed. With elections also at 0.8 or 0.9 s instead of up to 1.2 s, the longest of 88 shards' failovers on a busy machine took 1.13 s.

| Also considered | Verdict |
|---|---|
| `-XX:+AOTCompileEagerly` | In kill trials, reads of databases led elsewhere had a p99 of 33 ms, against 48 and 85 without. That is within the noise, and the flag is experimental. |
| Taking shards back one at a time | Not built. In every trial the longest wait came from the fault, not from the hand-back. |

## A planned stop

Handing the shards over was not enough. Stopping each of five nodes in turn under six writers cut
off the requests that were inside the stopping edge, whose outcome the client could not know. The edge
now stops accepting, answers for one more second with `Connection: close`, and waits up to 5 s for the
last request. Closing idle connections at once was set aside, because that races with the client's next
request. In `e2e/src/restart.test.ts` the only errors left are refused connections, which sent nothing.

On a busy machine that test then saw two reset connections. They had been in the listener's queue when it closed, a whole turn after its last accept.
Closing just after an accept (f9cd090) only narrowed the gap. A filter that drops SYNs would close it, but each client that met it would
wait a second to send again (reasoned only). Instead, the listener is bound to an interface that does not exist. The kernel then
refuses new connections at once and keeps the queue, which the node accepts for half a second more.

At a load average of 80 the test failed once more: a connection that had been answered once was closed as its second request went out. One second of notice
assumes that a client uses every connection of its pool in that time, and a starved one does not. The edge now waits until they have all gone, for up to 5 s.
Node's own client drops an idle connection after 4 s. A connection that outlasts the wait can still meet the race.

## A restart of everything, once more

0.5.0 seemed to need 31 s where 0.4.0 had needed 22. Side by side on another machine it was over 40 against 35, and the two profiles differed in no part by more than 4%.
At this load a young host has almost no margin, so a few percent of CPU move the recovery by many seconds.

The hosts' metrics showed a collapse on top of that. For 20 s each edge had 2,700 queries waiting and refused few, since under 1,000 arrivals a second count as no overload. The clients' own queue grew to their time-out.
They then hung up on queries that were about to run, and dialled again.

`bin/load usual 8000:30 crash:40` ran in five clusters side by side on an idle machine of 32 cores, which is harder on each than running alone. The trial is not on the main branch.

| Variant | Seconds until 99% are answered, in each turn | Queries whose clients hung up, in thousands |
|---|---|---|
| 0.4.0 | Over 40; 37 | 69; 12 |
| As it is | Over 40; over 40 | 34; 23 |
| A query whose client has gone takes 50 of the loop's patience | Over 40; over 40 | 45; 32 |
| So does one that has waited 0.5 s among 16 accounts | Over 40; 38 | 50; 14 |
| Both | Over 40; 39; over 40 | 34; 23; 45 |
| Both, with `-XX:Tier2ProfileDelayFactor=10`, or `=2000` | Over 40 | 29 |
| Both, with `-XX:+AOTCompileEagerly` | Nothing was answered for 25 s | 226 |
| Both, with the first compiler alone | 30 | 9 |

Refusing sooner gained at most 3 s, which is within the noise, and would also refuse the backlog after a failover. It was not kept. **The target of 22 s is missed.**
Only the first compiler alone gained clearly, and it gives up the peak. Holding the second compiler back for a crowded node's first half minute is the thing to try next, but a thread whose priority was lowered cannot raise it again.

One thing was kept, and not timed alone: `SqlDrill` took 4 to 5% of the core until second 24, beside real queries. It now ends at the first wake.

## The backlog was the cause

The share of answers stood at about 75% for 25 s, and then jumped to 100. A host that was only short of CPU would have climbed by degrees. So a trial build logged each second's counts.
This is one host of three, after everything was killed under 7,000 queries a second. Its part was 2,333.

| Second | 5 to 9 | 14 | 17 | 21 | 26 | 31 | 35 |
|---|---|---|---|---|---|---|---|
| Arrived | 2,766 in all | 1,138 | 2,417 | 3,826 | 3,642 | 4,881 | 2,386 |
| Answered | 44 | 1,255 | 1,773 | 2,565 | 2,689 | 3,823 | 2,526 |
| Refused | 0 | 0 | 48 | 1,175 | 942 | 1,318 | 1 |
| Waiting for the loop | 20 | 2,149 | 2,893 | 3,442 | 3,086 | 1,756 | 2 |

**The host could have kept up from second 21.** It spent the next 14 s on the queue that had grown at its clients, and refused a quarter of the new queries meanwhile.
The loop was meant to keep 512 waiting, and kept 3,000. It refused only lines that were half as long as the longest. Accounts get equal time, so the longest line hardly moved, and 300 shorter ones took every connection.
That is also why refusing sooner had gained nothing: the same rule still chose whom to refuse. Our first guess, that the workers' queue of wakes held the connections, was wrong. It had under 60.

These are single runs on a busy Intel machine, and each row adds to the one above.

| Build | Queries a second | 99% answered from second |
|---|---|---|
| As it was | 7,000; 8,000 | 37; 35, and over 40 twice |
| If twice the crowd lasts, each line is held to an even part of one. Also 512 refusals a turn, and a cache with profiles. | 7,000 | 24 |
| A query in a line that is over its share is refused after 250 ms | 8,000 | 24 |
| A young node that many accounts crowd bears 2,000 arrivals and not 8,000 | 8,000 | 22 |
| That, with the usual cache | 8,000 | 22 |
| That, without the even parts, and with fewer refusals a turn, as they now are | 8,000 | Over 32 |
| 0.5.0, later on the same cores | 8,000 | 38; 37 |

The even parts have a patience of their own. A flood uses the first one up, and its bystanders would then be refused after any pause.
They also leave the longest line out of their crowd. At first they did not, and other tenants then got 429 beside a hot database's backlog: see [floods](floods.md#in-the-region-again).
**The runs of 22 s came before that change and before the last one to the refusals a turn, so the final code's figure is not measured.**
The price is that more queries are refused in seconds 10 to 20: about 70% and not 30. Those that were served then had waited up to 10 s.

| Compilers, tried again | Outcome |
|---|---|
| The first alone | 26 s against 35, though only the second run had a profiler. In seconds 20 to 40 the second compiler has 7.5% of the core, the first 4.5%, and the first's code 35%. |
| `Tier2ProfileDelayFactor=2000`, with no profiling while the second compiler has a queue | No gain |
| Holding the second compiler back for a while | On paper. No option of the JVM can be changed for that at run time, an excluded method stays excluded, and a thread's priority cannot be raised again. |

## The run that was to confirm it

Four clusters of `bin/load usual` ran side by side, three times, and changed cores each time. A flood ran beside them. The AMD machine ran nothing else, but its cores waited 635 to 796 s for its host's in each run of 261 s.
So the hosts were short of CPU, and **our time limit ended three of the clusters before their `crash` step and their check of the answers.** The issue's table is still not confirmed.

| Each of three runs | 0.5.0 | Now | Now, with a cache that has profiles | Must |
|---|---|---|---|---|
| Seconds to fill 36,000 databases | 108; 121; 116 | 75; 90; 83 | 65; 82; 77 | 41 |
| A return at 5,000 a second: the worst 5 s, p99 in ms | Over 1% failed, each time | Over 1% failed, twice; 538 | Over 1% failed, each time | 100 |
| Queries that failed in it | 40,135; 3,809; 4,260 | 6,711; 5,365; 0 | 2,144; 2,823; 2,691 | |

Most of those windows came before the host had its clients back, so two survivors could not carry that load there.
On busy Intel cores, single returns had a worst 5 s of 338 ms, and 215 with profiles. Both were stalls of the shared disk, which held up writes at all three hosts. With 18,000 databases at 4,000 a second it was 46 ms.

**A cache with profiles** is one line in `AotCache`. It filled 7 to 13% sooner here, and on the Intel cores once sooner and once later. Its first minute cost 7 to 11% less CPU in two pairs of runs there, but not here.
It is not the default, since nobody has measured a warm region with it. That is the next thing to try.

**A standing spare process** was the fourth cluster (commit f4583675, since reverted). Each host's spare rehearsed 6,000 queries, and then waited for its host's process to end. It held 441 to 462 MiB.
After a crash of everything at 8,000 a second, 99% were answered from seconds 25, 24 and 25, with no wrong answer. At 1,000 a second over 300 databases it was second 3.
The study's 1 s came from a longer rehearsal, at a load with more margin. This machine gave no figure without a spare, so the gain near the peak is not known. A ninth of the memory for that is not worth shipping.

## On a machine that was idle

**Problem.** The starved runs above left it open whether the even parts had made pauses and returns worse.
Four clusters of `bin/load usual 5000:25 pause:8 slow:12 return:20 8000:10 crash:40` ran side by side, twice, on other cores each time. The AMD machine's cores waited 15 and 4 s for its host's, in runs of over 300 s.
*Without the rule* has no even parts, no refusal after 250 ms and no shorter patience for a young node. No answer was wrong.

| Each of two runs | e1f6b6b3, before the rule | With it (2eaa34fe) | Without it | With it, and a cache with profiles |
|---|---|---|---|---|
| Seconds to fill | 69; 59 | 68; 56 | 69; 54 | 60; 48 |
| A read's p99 in the next 25 s, in ms | Refused; 3,365 | Refused; 1,291 | 7,967; 663 | 1,543; 250 |
| Pause: the longest wait | 3,023; 2,270 | 2,340; 2,622 | 1,946; 2,004 | 3,268; 1,870 |
| Slow host: queries refused | 218; 11 | 0; 0 | 0; 0 | 0; 0 |
| Return: the worst 5 s | 44; 112 | 183; 72 | 124; 82 | 59; 99 |
| Crash: 99% from second | Over 40; 26 | 37; 21 | Over 40; 38 | 36; 24 |
| Queries that timed out in it, in thousands | 74; 4 | 9; 1 | 59; 30 | 5; 1 |

**The rule was not the cause.** No query failed in any pause, kill or return, with it or without. The earlier failures came from the starved machine. It shortens a restart of everything, so it stays.
The pauses had [another cause](failover.md#thousands-of-settlements).

**The cache now has profiles.** They lost in two earlier tries, first to the backlog of the log and then to the backlog of queries. With both mended, they cost a restart nothing, and gain in the fill and just after it.
A cache that was recorded on one core did as well on a busy Intel machine, once: a fill of 55 s against 59, a read's p99 of 217 ms against 458, and a restart of 20 s for both at 7,000 a second. Recording it took 89 s against 64.

In the busiest region there was one run of each, on an idle machine. Warm, at 65,000 a second, they were alike: 180 µs a query against 181, and a read's p99 of 15 ms for both.
**In the first minute the run with profiles was the worse:** it refused 11,249 queries against 2,191. An earlier run without them refused 5,028 at half of the load, so we took that for noise, but it is not shown.

**The second compiler gives way from the start.** Its priority was lowered only once the node listened, and with profiles it has work from the first moment, most of it for code that only a start runs.

| One host alone on a busy core, twice | Seconds until it listens | CPU seconds of the second compiler; the first; the main thread |
|---|---|---|
| As it was | 4.1; 4.1 | 1.5; 0.9; 1.4 |
| **The second compiler gives way** | 2.8; 3.6 | 0.3; 1.0; 1.5 |
| Both do | 4.6; 4.6 | 0.5; 0.5; 2.7 |

What is left of a restart is CPU. In a host's first 24 s, the first compiler has 20% of the core, the second 12%, waking databases 14%, applying the log 8% and the main thread 6%. No method of ours has over 0.3% by itself.

## The final runs

[The manual](../docs/reference/performance.md#faults-under-load) has the figures of 3d7ab919 beside 0.5.0. The machine's cores waited under 3 s for its host's in each round.
Both musts for a cold fleet are still missed. The fourth clusters filled in 47 s against 71.

**A young fleet refuses sooner than 0.5.0 did.** In the 25 to 30 s after the fill, a read's p99 was 1,258, 1,285, 468 and 557 ms, against 1,152, 787, 499 and 583.
One of the four runs refused 329 queries, and three refused 32 to 100 creates. 0.5.0 refused none, and its nodes were 25 to 30 s older by then.
The likely causes are that age, since only a node's first minute rations creates, and its patience of 2,000 arrivals in that minute. Neither was tested alone.

The region's pause, slow host and flood were not run on the final code, for lack of time.
