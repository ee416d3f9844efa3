# An override of a data shard and its ledger takes counted writes out of the usage

- **Promise:** Lost writes that had already been counted stay in the organization's usage
- **State:** a limit
- **Test:** `e2e/known/override-lowers-usage.mjs`, expected to fail
- **Cost:** none

An independent tester of the core found it. Of three hosts, two lost their disks while the third was behind. After the overrides, usage fell from 101 writes to 1, and the status was clean.

**Cause.** A data shard takes lost counts back from the ledger, and a ledger from the data shards. Here both lost the same seconds.

**No fix exists.** Take a fleet of three hosts, during a central outage, with one host stopped. The other two must take writes, and count them within 5 s. In one run they take 100, and in another none.
Every message and every byte of those writes is on the two hosts, whose disks are then lost. What is left is the same in both runs, so the usage afterwards is too. It must not count writes that were never made, and so it lacks the 100.
A third copy would make a count wait for the centre or for all three hosts. The writes themselves are gone as well, by the operator's order, so the usage matches the data that is left.
