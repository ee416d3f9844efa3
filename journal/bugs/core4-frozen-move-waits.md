# After its target's failover, a frozen database waits behind older stuck moves

- **Promise:** C31, F8
- **State:** open
- **Test:** `e2e/known/core4-frozen-move-waits.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is new with d0550b92, which lets moves overtake stuck ones.

Beside 120 stuck moves, a database was down for 14.7 s.

**Cause.** A new leader starts the oldest eight moves, and eight more each second. Any move may now be the frozen one.

**To try.** A new leader starts at once every move whose stored progress is past its first round.
