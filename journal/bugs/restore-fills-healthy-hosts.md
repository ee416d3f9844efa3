# A region's restore filled the disks of healthy hosts, and stopped them

- **State:** partly fixed
- **Test:** `DamagedBackupTest.restoreLeavesTheReserveOfAFullDiskAlone`, `RegionRoomTest`

The tester of the operator's tools found it. 480 MiB were restored to hosts with 366 MiB free. Two of three stopped for want of space, and their own databases with them.

A load never looked at the disk's room. It now stops where a replica that catches up would, waits 30 s for a compaction, and then fails and deletes what it had loaded. A step is at most about 1 MiB, where it was 128 entries of any size.

That alone did not mend the script: all loads fitted, and one host still stopped afterwards, probably as the other members copied the shards. So a region's restore now also refuses if three times the backup's compressed size exceeds the hosts' room.
That is a lower bound. A restore that only just fits, or a plain `shard restore`, still meets whatever stopped that host, which was not looked into. No test shows that rest, since a simulated disk never fills.
