# A leader whose disk hung under a large write got no vote back for five minutes

- **Promise:** F17, F8, F11, B7
- **State:** fixed
- **Test:** `ElectionTest.aMemberThatAvoidsLeadingGetsItsVoteBackButNotTheLead`
- **Cost:** Protocol 3 has one more field.

An independent test of the core hung a leader's syncs for 35 s, under a write of 40 MB. A minute after the disk was back, the shard was still a copy short. When another host was killed, it had no leader, with two of three hosts up and sound.

**Cause.** A leader whose log backs up avoids leading for five minutes, as does one whose SQLite is too old. Such a follower told its leader that it was not fit, and only a fit learner gets a vote. Scrubs waited for the same word.

**Fix.** A follower now says so when it is ready and would only rather not lead. That counts as fit for a vote and for a scrub, and not for a hand-over.

**Runs.** The test failed before the fix, and so did the finder's script. After it, the status was clean 1 s after the disk was back, and the shard was served with another host killed. The script ran once on each side.
