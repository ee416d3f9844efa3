# A keyed write took the answer of a twin that committed nothing

- **Promise:** B8, B9, D2, D24
- **State:** fixed
- **Test:** `DeduplicatorTest.aWriteDoesNotTakeTheAnswerOfATwinInATransaction`
- **Cost:** A keyed read that overlaps its twin runs a second time.

An independent check of clients' records found it. A request in autocommit overlapped one with the same key and text in a transaction, got its 200, and was lost with that one's `ROLLBACK`. An overlapping read got an old snapshot likewise.

**Cause.** A repeat without a transaction of its own took the answer of whatever was under way with its key, though only a request that wrote lends its answer.

**Fix.** Only a repeat with the very same baton takes that answer. Any other waits for the first to end, and then finds its receipt or runs.
