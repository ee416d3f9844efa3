# A member that was away trusted a disk that its node had left

- **Promise:** B8, B9, F3
- **State:** fixed
- **Test:** `RestartRuleTest.aMemberThatMissedANodesStayElsewhereDoesNotTrustTheDiskThatItLeft` and the three after it, `RandomFaultsTest.staysSafeAndHealsWhenNodesMoveWhileAnotherIsLongAway`
- **Cost:** A name and up to 7 bytes in each membership, for each node that has ever recovered in that shard. Not timed.

An independent test of this round's fixes found it. It was a hole in [lives](disk-known-old-mark.md).

C had lost its vote while A moved to another machine. C returned and was promoted, and never heard of A's new life. Later A's first disk and C elected a leader without an acknowledged write.
Reading found a second way: A is down for 15 s while it moves, so it recovers as a learner, on the leader's word alone, and C need not hear of it.

**Cause.** Only those whom a recovery asked stored its life, and followers do not talk to each other.

**Fix.** Each membership entry carries the leader's lives, and so does a snapshot. A replica heeds those of the membership in its log, and recovers if that names a later life of its own.

**Why that is enough.** Let A0 be the disk that was left, and A1 the later life. Until A1 has recovered, A0 is just a paused member, so harm needs a quorum with A0 under some membership K, counted by a member that has K in its log.

- K is older than the membership that was committed when A1 recovered. Its successor was committed by a quorum that meets this one, so Raft's own rule on logs refuses the candidate.
  This covers a member that stays away throughout, which we had thought beyond help: its test passes without the fix.
- K existed then, and A votes in it. The recovery asked all of K's voters, and they stored the life.
- K came later. Its author was asked by the recovery, or was promoted by such an entry, or is the leader that found A1 fit for promotion. So K carries the life. Another member that has K ignores A0, and A0 itself recovers.

The change only makes a replica ignore more or recover more, and both were possible at any time before.

**A try that fell short (on paper).** Heeding only the others' lives. A leader goes on sending entries to a disk that it ignores, so A0 can get K and ask a voter that lacks it.

Without the fix, 1 of 300 new random runs loses a write. With it, 300 of each of the three kinds passed. The script failed before and holds now.

**Left.** A shard of one replica has no peer to store a life, so its host still trusts a mark that it left.
