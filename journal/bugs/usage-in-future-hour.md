# One fast clock filed usage in a future hour

- **Promise:** U7
- **State:** fixed, but for a limit
- **Test:** `CommitClockTest.theSequencerDecidesForAHostThatStartsBesideAFastAndASilentMember`, `HoursTest.andWaitsForThatIfItsHostIsInDoubtToo`
- **Cost:** In that case usage is late until the sequencer's first poll, for at most 3 s.

An independent tester of the core found it. One host's clock was 6 h ahead, a second was down, and the third restarted.

**Cause.** Two clocks that differ leave a span of doubt, and the ledger took its latest end.

**Fix.** Within the span, the sequencer's clock decides. That alone left 2 of the script's 11 writes in the future, so a host that has just started also waits for that clock.

**Rejected.** Taking the earliest end. A slow clock would then change an hour that is over. Waiting 10 s also failed: in seed 701307 of the simulator, a storage limit then came later than its 5 s.

**The limit.** A host that has not heard from a sequencer 3 s after its start still takes the latest end.
