# A keyed repeat got another connection's stream

- **Promise:** D16, D17, D9
- **State:** fixed
- **Test:** `DeduplicatorTest.aRepeatFromAnotherStreamTakesNeitherTheFirstsStreamNorItsSettings`, `aRepeatKeepsASettingThatItsOwnStatementsMake`
- **Cost:** 9 to 11 bytes in the receipt of a keyed request that has a baton

An independent test of clients found it in [the fix for keyed writes that ended their stream](record-keyed-write-ends-stream.md), before any release. The receipt kept the first request's live baton, and any repeat got it.
A second connection so inherited `foreign_keys = OFF` and committed an orphan, and the first lost its stream.

**Fix.** The receipt notes which baton the first came with. Only that one gets the stored baton. Any other gets a new stream, with its own `foreign_keys` unless the statements changed it.

Giving the repeat its own baton back would be simpler, but would drop a `PRAGMA` among the repeated statements. The hash of a stream's stored SQL also grew from Java's 32 bits, in which texts easily collide, to 64.
