# A job's reduce that crashed SQLite could crash each host of its ledger

- **Promise:** one tenant cannot stop a node
- **State:** fixed
- **Test:** "a job's reduce that crashes its host" in `e2e/src/crash.test.ts`, which failed before
- **Cost:** none

**Found by** a review of the code. With a planted function that crashes, the same `reduce` killed a second host when it was sent again.

**Cause.** A reduce runs on a scratch database. Its thread named nobody to blame for a crash, and nothing asked the quarantine first.

**Fix.** The job takes the place of a database. It is put in quarantine under its id on the members of its ledger shard, and counts toward its organization's quarantine, which now stops reduces too.
