# Why a new fleet filled slowly

**Problem.** `bin/load usual` made its 36,000 databases in 41 s on 0.4.0, and in 78 to 95 s on 0.5.0. Side by side on another machine it was 44 and 91 s.

**Wrong guesses.** The audit entry's wait for a sync explained 6 s at most. The ration of creates on a young node explained nothing: it starts at 512 waiting queries, and the fill has 256 calls under way.
All three hosts' cores were full, so the cause was CPU, and a profile of each release showed where.

## The check of JSON indexes

A third of the load's databases have `CHECK (json_valid(...))`. In a transaction that had defined anything with JSON, each later write had its whole program listed twice, to find values that an index might embed. That was a tenth of a host's CPU.
Such a transaction now first reads its own definitions, and lists no program unless one names a function that embeds.

## What that gained, and what is left

Five clusters ran side by side on an idle AMD machine of 32 cores, in two turns. Four of them had the fix.

| Seconds for 36,000 databases | 0.4.0 | With the fix |
|---|---|---|
| First turn | 59 | 76 to 81 |
| Second turn | 44 | 55 to 63 |

So the fill takes 1.3 times as long as on 0.4.0, where it took twice as long. **The target of 41 s is missed.** No second large cause showed in the profiles.
The reading of definitions, `RedefinedTables`, `ProgramWeight` and `StatementShape` take 1 to 1.5% each, and the compilers and the collector 29% against 20%.

| JVM option, one run each beside a plain one of 65 s | Fill |
|---|---|
| `-XX:Tier2ProfileDelayFactor=10`; `=2000` | 62; 66 |
| `-XX:TieredStopAtLevel=1` | 81 |
| `-XX:+AOTCompileEagerly` | 96 |

## Where the minute goes

This is one fill of 61 s on a busy Intel machine, with a profile of another.

| Part | |
|---|---|
| Making 300 accounts, one after another, each with a token | 10.5 s, with the cores partly idle. On a node a minute old, the two calls take 16 and 9 ms, and each may wait 4 ms for its audit entry's sync. |
| The 36,000 databases | 50 s, with all three cores full: about 4.2 ms each |
| Of that, SQL workers | 36%: compiling 9, running 15, loading the schema 2, and callbacks into Java 4 |
| The loop | 29%: applying the log 6, messages 6, HTTP and tokens 7, the catalog 2 |
| The compilers | 26%, in a run that gave the second one twice its usual share |
| Checkpoints, flushes and syncs | 6% |

For 41 s a database may cost 2.5 ms, or 40% less. No piece of our own code is over 1.7%, and the first compiler alone fills as fast (66 s against 65). A warm JVM is what is missing, and JDK 25 cannot save one.
