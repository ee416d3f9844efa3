# A keyed repeat with stored SQL lost its stream

- **Promise:** D16, D24
- **State:** fixed
- **Test:** `DeduplicatorTest.aRepeatThatStoresSqlGetsAStreamOfItsOwn` and `aRepeatKeepsWhatItsStreamHadStoredAndSet`
- **Cost:** the baton of a stream with stored SQL is a few bytes longer

An independent test of [the repeat that took another's stream](clients3-repeat-takes-other-stream.md) found it. The repeat got the right results, but a dead baton, or the first's if neither came with one.

**Cause.** The baton of a stream with stored SQL held no state, so the receipt had nothing to make a second stream from.

**Fix.** It holds all but the texts. Those come from the repeat's own stream and requests, and must match the hash in the first's baton.
