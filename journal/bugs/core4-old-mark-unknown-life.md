# A member that was away trusts a disk that its node has left

- **Promise:** B8, B9, F3
- **State:** open
- **Test:** `consensus.KnownBugsTest.aMemberThatMissedANodesStayElsewhereDoesNotTrustTheDiskThatItLeft`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is a hole in [lives](disk-known-old-mark.md).

C has lost its vote while A moves to another machine. C returns and is promoted, and never hears of A's new life. Later A's first disk and C elect a leader without an acknowledged write.

**Cause.** Only the voters of the moment store a life, and followers do not talk to each other.

**To try.** Carry the lives in the entry that promotes a member. That cannot help a member that stays away throughout, so the runbook again tells the operator to delete the mark.
