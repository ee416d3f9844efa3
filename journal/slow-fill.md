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
