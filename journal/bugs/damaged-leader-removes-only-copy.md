# A leader with no state removed the member that had the only copy

- **Promise:** B8
- **State:** fixed
- **Test:** `raft.core.HealingTest.aDamagedLeaderDoesNotRemoveTheOnlySoundCopy`
- **Cost:** A removal waits until the leader has a sound state.

An independent test of the core left it as a lead. Two copies were damaged while the third member was down. A change of members removed it, and the shard never served again.

Our first test passed without the fix. The loss showed only once the leaver was down during the change.

**Cause.** The steps of a change looked at the followers' fitness, and never at the leader's own.

**Fix.** A leader whose state is not sound takes no step that removes a voter.
