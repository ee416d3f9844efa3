# A drain gave a host a replica that was larger than its free room, and the host stopped

- **Promise:** O20, F21, F3
- **State:** fixed
- **Test:** `FullDisksTest.aDrainWaitsForAHostThatHasTheRoom`, `HealingTest.aSnapshotWaitsForRoomOnTheDisk`
- **Cost:** A drain or a repair waits while no host has the room

An independent test of usage and limits found it. The placer asked only whether a host was short of room *now*, and the receiver of a snapshot did not look at its disk.

Hosts now report their spare bytes and shards their history. A replica goes only where both fit, beside the copies that are already under way, and the status names a shard that
waits for room. As a last guard, a receiver takes no chunk with under half of its reserve free. It cannot stop sooner: on a fleet that is full, the peers' own copies reach
up to their reserves, and a refill would never end.

Both tests failed without their fixes, and the script held once. It has also passed on the release by chance, so the tests are the better evidence.
