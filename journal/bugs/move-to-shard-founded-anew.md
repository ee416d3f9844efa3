# A database whose move had lost its target answered 503 for good

- **Promise:** C30, C32, O25
- **State:** fixed
- **Test:** `MovesTest.aRestoredSourceServesAgainIfItsTargetHasLostTheDatabase`, `soDoesAFrozenOne`, `LongOutageTest.aMoveToAShardThatIsFoundedAnewIsCalledOff`
- **Cost:** none

**Found by** reasoning, while backups were built. It has no script, and was not run on real processes.

**How it shows.** A database is moving. Its source is restored from the backup, and its target is founded empty by the override. It then answers 503, and cannot be deleted.

**Cause.** A restored source waits to hear from the target, and a target that was founded anew never speaks. A source that had frozen the database, restored or not, waited in the same way.

**Fix.** Asked for a bar, such a source asks the target. If that has lost the database, the source's copy is the only one, so the bar stands and a freeze is undone. Writes that only the target had are lost, as its override accepted. The sequencer asks for the bar by itself when it founds a shard anew; if it dies just then, the next delete, rotation or setting does.
