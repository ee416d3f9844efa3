# An edge took no detour if it reached only the last of a shard's members

- **Promise:** D37
- **State:** fixed
- **Test:** `DetourOrderTest`
- **Cost:** none

An independent test of the core found it. An edge was cut off from a leader, and the shard's second member was down. All 50 reads at that edge got 503, though it reached the third member, which followed the leader.

**Cause.** `LeaderSearch` remembered only the last member that it could not reach. The second took the leader's place there, so the third one's hint never led to a detour.

**Fix.** It remembers all of them, and goes to the one that the follower names.
