# One hung follower stopped all of a leader's scrubs

- **Promise:** O23, F3
- **State:** fixed
- **Test:** `HealingTest.aFollowerThatNeverFinishesItsHashHoldsUpNoOtherShardsScrub`
- **Cost:** a second scrub may start beside one that has taken over an hour

**Found by** reading the code. Shown on simulated machines only.

**Cause.** A node scrubs one shard at a time, and asked for a hash until it came. A follower whose reads hung said "not yet" for ever.

**Fix.** A scrub holds the others up for one period at most, and ends when that follower is no longer a member.

**Considered and dropped.** A deadline, which a large shard would miss every time.
