# A move let a first try write after its repeat had been answered

- **Promise:** D6
- **State:** fixed
- **Test:** `EarlierTriesTest.norDoesItPayWhileAMoveIsEnding` and `evenIfTheRepeatsEdgeHasGone`
- **Cost:** a try that meets another leader's note asks both edges for their requests' ages. If the note's edge has gone, a sound retry gets 503 until the move has ended, which needs the centre.

**Found by** an independent tester of [the fence on earlier tries](refused-repeat-applied-later.md). A payment's first try lay at an edge that was paused for 0.2 s, and its repeat was told "not enough money". The database was moved, and the first try paid, in 6 rounds of 24.

**Cause.** For another leader's note, `EarlierTries` took any try that was newer than this leader's inheritance for the later one. A move renews that time only when the catalog ends it, and the new shard serves the database before then.

**Fix.** Both edges are now asked. The tester's script then saw no payment in 24 rounds.

**A try that failed.** That time was still trusted if the repeat's edge had gone. The same tester killed that edge before the move, and the first try paid in 3 rounds of 8, in each of two runs.
It is now not used while the database's arrival is open. The try gets 503, as does any other whose order cannot be found. That script then saw no payment in 8 rounds.
