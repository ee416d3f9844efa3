# A bit that flips in memory can spread by snapshot, and outvote the sound copy

- **Promise:** B8, F14
- **State:** open
- **Test:** `consensus.KnownBugsTest.aFlippedRecordThatSpreadsBySnapshotDoesNotOutvoteTheSoundCopy`, expected to fail
- **Cost:** none

Known bug 1.8, which was [reasoned](../raft-log-and-snapshots.md#installing-a-snapshot) and has not been seen on a real machine. The test flips one bit of a leader's record, and empties a follower.
The follower copies the leader, and the next scrub replaces the third copy by two votes to one.

**Cause.** Only pages have a checksum of their own. Other records get RocksDB's when they are stored, so damage before that, or in its cache, passes for data. F14 assumes that a checksum finds all damage.

**No fix was tried.** A checksum in every record would change every stored format. A scrub could give no vote to a copy that came from another since the last scrub; the shard would then report that its copies differ.
