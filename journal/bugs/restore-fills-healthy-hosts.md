# A region's restore filled the disks of healthy hosts, and stopped them

- **State:** fixed
- **Test:** `DamagedBackupTest.restoreLeavesTheReserveOfAFullDiskAlone`

The tester of the operator's tools found it. 480 MiB were restored to hosts with 366 MiB free. Two of three stopped for want of space, and their own databases with them.

A load never looked at the disk's room. It now stops where a replica that catches up would, waits 30 s for a compaction, and then fails and deletes what it had loaded. A step is at most about 1 MiB, where it was 128 entries of any size.
The region's restore still does not compare the backup's size with the room beforehand, so such shards wait in the new region until it has room.
