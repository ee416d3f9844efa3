# Writes that a fleet's restore brings back are not counted, if their database had just moved

- **Promise:** B11
- **State:** open
- **Test:** None
- **Cost:** None

The tester of the operator's tools saw it twice, and release 0.4.0 has it too. A database had 20 writes and moved, and the fleet was lost 5 s later. The target's backup had the move, while the source's and the ledger's ended before the writes.
After the restore the rows and the database's own usage were back, but the organization's usage had no rows written.

**Cause,** inferred. An account's total stays with the source shard, which was set back, and the target counts only its own stay.

No fix was tried. The source would have to learn the counts that the database arrived with at the target, and add what it lacks.
