# One fast clock filed usage in a future hour

- **Promise:** U7
- **State:** fixed, but for a limit
- **Test:** `CommitClockTest.theSequencerDecidesForAHostThatStartsBesideAFastAndASilentMember`
- **Cost:** none

An independent tester of the core found it. One host's clock was 6 h ahead, a second was down, and the third restarted.

**Cause.** Two clocks that differ leave a span of doubt, and the ledger took its latest end.

**Fix.** Within the span, the sequencer's clock decides.

**Rejected.** Taking the earliest end. A slow clock would then change an hour that is over.

**The limit.** A host that has not heard from a sequencer since its start still takes the latest end.
