# An override of a data shard and its ledger takes counted writes out of the usage

- **Promise:** Lost writes that had already been counted stay in the organization's usage
- **State:** open
- **Test:** `e2e/known/override-lowers-usage.mjs`, expected to fail
- **Cost:** none

An independent tester of the core found it. Of three hosts, two lost their disks while the third was behind. After the overrides, usage fell from 101 writes to 1, and the status was clean.

**Cause.** A data shard takes lost counts back from the ledger, and a ledger from the data shards. Here both lost the same seconds.

**Left.** No fix was tried. The counts are on no disk that is left, so keeping them needs a copy outside those hosts.
