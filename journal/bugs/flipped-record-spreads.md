# A bit that flipped in memory could spread by snapshot, and outvote the sound copy

- **Promise:** B8, F14
- **State:** fixed, but for a limit
- **Test:** `HealingTest.aFlippedRecordThatSpreadsBySnapshotDoesNotOutvoteTheSoundCopy` and the three after it, `MemoryFlipTest` and `OverlayTest`; for what is left, `raft.KnownBugsTest.aFlippedRecordDoesNotSpreadWhenBothOtherCopiesNeedASnapshot`, expected to fail
- **Cost:** A shard that replaces a second member before its next scrub first scrubs, at 10 MiB a second for each node and a second or more for each shard. A flip in the third copy, between a snapshot and the next scrub, now needs an operator, where it used to heal. Not timed.
  A record in RocksDB's memory takes 4 more bytes. A put of 200 bytes took 1.7 µs of CPU, against 1.2 to 1.7, and a random get 5.6 to 7.8 µs, against 7.6 to 8.6 (three runs each, on a busy machine).
  The overlay computes a CRC32C for each change that it takes or gives. Not timed.

Known bug 1.8, which was [reasoned](../raft-log-and-snapshots.md#installing-a-snapshot) and has not been seen on a real machine. The test flips one bit of a leader's record, and empties a follower.
The follower copied the leader, and the next scrub replaced the third copy by two votes to one. Reading found a second way: a move of two members removed both sound copies, with no scrub at all.

**Cause.** Only pages have a checksum of their own, so other damage is found only by comparing copies. A copy of a copy counted as a second witness.

**Fix.** A replica stores the nodes through which its state has come by snapshot (`raft/core/DamageSources`), until a scrub finds it right.

- A majority prevails only if it is unanimous, or has two copies with no node in common. Otherwise nothing is replaced, and the status names the sides.
- A voter is not removed if no two of the remaining copies are unrelated. The leader scrubs at once, with the leaver, and goes on if that clears them. It does not wait while some voter has been unfit for 1.5 s, since that scrub could not end.

**Safety.** Neither rule touches terms, votes or commits. The first sends a subset of the orders to rebuild that were sent before. The second delays a step, as a slow leader could. The sources are stored
in the batch that makes a snapshot count, and a verdict clears them only on the copy that was hashed. A copy that is taken during a scrub names its sender, so clearing the sender does not make the two unrelated.

**Second fix: find the flip where a record spends its time.** A trial flipped a bit in the native memory of a real RocksDB. From a memtable and from the block cache alike, a scan gave the wrong value with no error, and a snapshot is such a scan.
The shards' state and log now use RocksDB's checksums for each record in both places. The four cases of `MemoryFlipTest` failed before that.
Such a flip now counts as a corrupt store: the node stops, and is refilled whole from its peers, even if the record was a page, which used to cost one shard's copy. An only copy stops, and can be started again from its files.

**Third fix: the overlay.** A review of the stated limits pointed out that a checksum which stays in memory changes no format. Each change in the overlay now has a CRC32C of its key and value, which every read, scan and checkpoint checks.
A mismatch counts as a corrupt store, as in RocksDB. `OverlayTest` flips a bit in a value, a put's key and a delete's key, and each went unnoticed before.
A flipped key, or a flipped link between keys, can still make a look-up miss its record. The next checkpoint finds the key within 5 s, but nothing checks the links.

**Left: a flip before the record is encoded,** in a shard's own memory. The test that is expected to fail gives the store the flipped value as an ordinary write, so a checksum is made of the wrong bytes.
In the test that is expected to fail, the record was written after the lagging member stopped, the log has been cut, and the third disk is empty. So the right value is nowhere, and the shard is in the state of one that was told to write the flipped value.

With one flipped copy and one sound one, nothing says which is which: flip the other instead, and the two states swap. So the shard cannot heal alone, and the leader may be the wrong one.
For the same reason the flip still reaches every copy if both others need a snapshot before a scrub, as when one is empty and one is behind the log. A copy at another entry cannot be compared, and keeping it would leave the shard short for good.

| Other ways, on paper | Why not |
|---|---|
| A checksum in every stored record | It changes every stored format, and misses a flip in a shard's memory before the record is encoded. |
| A running sum over the whole state | Each write and each deleted range would have to read what it replaces, and followers read nothing. |
| A scrub before each snapshot | The shard would stay short of a copy for that long, and with two copies left there is still no majority. |
