# One fast clock made a restore from the backup give an older state

- **Promise:** O27, O30
- **State:** fixed
- **Test:** `UploaderTest.objectsAreDatedByTheAgreedClockAndNotByTheNodes`, `RestoreTest.fastClockOfTheFirstReleaseThatWasPutRightHidesNoWrite`
- **Cost:** A new leader's first upload waits up to 2 s for the first comparison of clocks. A restore to a time reads 10 s more of the log.

An independent test of clocks and backups found it. With a shard leader's clock 60 s fast, `backup export --at` gave 1 row of 15 and exited with 0. With the sequencer's, it gave a deleted namesake.

**Cause.** Commits and births were dated by the agreed clock, and the backup's objects by their writer's own. A restore reads no segment after the first that is dated past its time.

**Fix.** An object is dated by the earliest time that the same agreed clock allows. The lag, the retention and the age of a snapshot go by that too.

0.2.0 dated commits and objects by one clock, so they disagree only where it went back: a commit can then be dated before the segment that precedes it.
A restore now reads every segment that ends within the promised lag after its time.

**Set aside, by reasoning.** Reading the whole log. A restore would then depend on later segments being sound, and on the backups of shards that the database moved to later.

**Its limits.** 0.2.0 stored no second clock, so commits that it dated wrongly stay so. A sequencer that has never reached most of the first three hosts dates by its own clock, as it does births.
