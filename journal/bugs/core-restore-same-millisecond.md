# A restore to a time kept a write that was sent just after that time

- **Promise:** C16, C20
- **State:** fixed
- **Test:** `HistoryTest.aTimeBetweenAnAnswerAndTheNextWriteTellsThemApartEvenWithinAMillisecond`
- **Cost:** A write that is stored within the millisecond in which it committed waits 1 ms for its answer

An independent test of the core found it in the round's first session: about one in ten restores to `new Date()` kept the `DELETE` that was sent next. A commit's time was rounded down.

Rounding up alone would lose a write that was acknowledged within that millisecond, which is worse. So the time is rounded up, and the answer waits until it has come. The script held in 200 of 200 tries.
