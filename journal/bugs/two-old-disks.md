# Two old disks of one shard lose writes unnoticed

- **Promise:** B8, F12
- **State:** open
- **Test:** `consensus.KnownBugsTest.twoOldDisksLoseNoWrite`, expected to fail
- **Cost:** none

The manual admits it (known bug 1.2). A write is acknowledged on two disks. If both are replaced by older copies before the third has it, no copy of it exists, and nothing that remains records that it was made.

**No fix is possible** but to acknowledge only on all three, which would stop a shard whenever one node is down (F8). The same holds for disks that lie about `fsync` in a power loss everywhere.
[Lives](disk-known-old-mark.md) do not help: they show that a disk is old, which both replicas assume after a reboot anyway.
