# With one host down, one slow clock backdated every new database

- **Promise:** C16, C17
- **State:** fixed
- **Test:** `BirthTimeTest`
- **Cost:** A branch of a commit that is dated ahead has no history until that time

An independent test of this round's fixes found it. It came with [the fix for a fast sequencer](core3-fast-sequencer-hides-history.md).
A branch's history started before it existed, and a branch of it at such a time had later writes, where 400 was due.

**Cause.** `BirthClock` took the lower of two readings, on the wrong guess that an early birth harms nothing.

**Fix.** It now uses [the comparison that commits use](fast-leader-beside-silent-member.md), and keeps the sequencer's own time as far as that allows it.
And whatever the birth's date, a branch's history starts no earlier than the commit that it was made from. The sequencer puts that time in the entry:
if the shard worked it out, a replica that had applied the entry before the upgrade would hold other bytes.
