# At a drain, a database that once had a slow read waits for another tenant's

- **Promise:** S15, F21
- **State:** open
- **Test:** `e2e/known/streams4-drain-holds-bystander.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is what is left of [the stalled hand-over](record3-handover-stalls-shard.md).

A bystander's slowest write took 16 s and 4 s in two runs, against 1.7 s. None failed.

**Cause.** `StreamHandoff.slow` only grows, and every database in it is held until all have stopped. Pure reads count as half done.
