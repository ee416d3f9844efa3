# Why a new fleet filled slowly

**Problem.** `bin/load usual` made its 36,000 databases in 41 s on 0.4.0, and in 78 to 95 s on 0.5.0. Side by side on another machine it was 44 and 91 s.

**Wrong guesses.** The audit entry's wait for a sync explained 6 s at most. The ration of creates on a young node explained nothing: it starts at 512 waiting queries, and the fill has 256 calls under way.
All three hosts' cores were full, so the cause was CPU, and a profile of each release showed where.

## The check of JSON indexes

A third of the load's databases have `CHECK (json_valid(...))`. In a transaction that had defined anything with JSON, each later write had its whole program listed twice, to find values that an index might embed. That was a tenth of a host's CPU.
Such a transaction now first reads its own definitions, and lists no program unless one names a function that embeds.
