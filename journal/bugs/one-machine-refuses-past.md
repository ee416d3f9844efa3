# One machine's wrong clock counted twice, and refused restores to a time

- **Promise:** C17
- **State:** fixed
- **Test:** BirthTimeTest.aWrongClockThatTheSequencerSharesWithOneHostRefusesNoPast
- **Cost:** none

An independent test of [the fourth fix for wrong clocks](ops6-last-fast-clock-rules.md) found it. The control nodes and one follower were 10 minutes ahead, and a branch from the past got 400.

**Cause.** A doubt takes the sequencer's clock and one host's. That host could be on the sequencer's machine.

**Fix.** A host that has a control node's address does not count by itself.

**Set aside.** Never counting a member of the shard. On separate machines, that would give a wrong past when two members are wrong and the sequencer and the third are right.
