# A replica's move waited for every overdue scrub on its leader's host

- **Promise:** O4
- **State:** fixed
- **Test:** `HealingTest.aScrubThatAMoveWaitsForGoesAheadOfOverdueOnes`
- **Cost:** Other scrubs wait while moves keep asking for theirs

The simulator's seed 7213, one of 8,500, failed `PLACER_RESTS`: each move took 25 to 75 s on a calm fleet. Seed 150 had failed alike on two earlier builds.

**Cause.** A voter that is a shard's last independent copy [stays until a scrub](flipped-record-spreads.md). That scrub was due at once, but the one that is longest overdue went first.
A host scrubs 10 MiB a second, so with over 35 GiB some are always overdue, and each such move, a drain's too, waited for a whole pass.

**Fix.** A scrub that a move waits for goes first.

The test took 43 s before the fix, and the seed passes with it. There is no script: it would need that much data.
