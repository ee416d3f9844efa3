# A keyed repeat went on without its own PRAGMA

- **Promise:** D16, D24
- **State:** fixed
- **Test:** `DeduplicatorTest.norDoesItGoOnWithoutOneThatTheFirstStreamAlreadyHad`
- **Cost:** Such a repeat gets its results, and its stream ends.

An independent test found it in [the fix for repeats' streams](clients3-repeat-takes-other-stream.md), before any release. The statements turned foreign keys off on a stream that had them off already, so they seemed to change nothing.
Their repeat from a new stream went on with them on, and its `DROP TABLE` cascaded.

**Fix.** If the two streams differ in that setting and the statements name it, the receipt cannot tell the result. The repeat's next request then gets `STREAM_EXPIRED`.
