# With one host down, one slow clock backdates every new database

- **Promise:** C16, C17
- **State:** open
- **Test:** `BirthTimeTest.oneSlowHostDoesNotBackdateItWhileAnotherIsDown`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is new with [the fix for a fast sequencer](core3-fast-sequencer-hides-history.md).

A branch's history then starts before it existed, and a branch of it at such a time has later writes, where 400 is due.

**Cause.** `BirthClock` takes the lower of two readings, on the wrong guess that an early birth harms nothing.

**To try.** Correct only if two hosts are behind the sequencer, and date a branch's floor no earlier than its seed's revision.
