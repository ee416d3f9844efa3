# After its target's failover, a frozen database waited behind older stuck moves

- **Promise:** C31, F8
- **State:** fixed
- **Test:** `host.move.MovesTest.aNewLeaderGoesOnWithAFrozenMoveBeforeOlderOnes`
- **Cost:** none

An independent test of this round's fixes found it. It was new with d0550b92, which lets moves overtake stuck ones. Beside 120 stuck moves, a database was down for 14.7 s.

**Cause.** A new leader started the oldest eight moves, and eight more each second. Any move may now be the frozen one.

**Fix.** A new leader starts at once every move whose stored progress is past its first round. No other can have frozen its source, and the old leader had started them all.
The tester's script now gets its 24 answers within 0.21 s of the kill.
