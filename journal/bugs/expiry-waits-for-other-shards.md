# One shard's large expiry keeps the old backups of a host's other shards

- **State:** open
- **Test:** `ExpiryQueueTest.aLargeExpiryDelaysNoOtherShards`, expected to fail

The simulator found it: `bin/simulate --backups --replay 97` fails `BACKUP_EXPIRES`. No data is lost, but deleted data stays longer than promised. It has not been shown on real processes.

A node has one thread for the expiry of all its logs, and for the erasing of their former places. In that run the retention was 44 s, and the expiry of shard 1009 waited 102 s in that queue.
Before it stood three other shards' expiries of 19, 44 and 19 s, and an erasing of 14 s. Its own had hundreds of parts to delete. A simulated delete takes 30 ms, one after another, as in a folder. A bucket gets eight at once.
The promise leaves a quarter of the retention for this, which is 42 hours by default, and 15 s at the least.

The first guess was that 5ddd30f3 had caused it, since the seed began to fail there. But the new test fails alike on the commit before, and 0.6.0 has the same thread. That change probably only shifted the seeds.
Seed 291 had failed the same check. It passes at 09fec795, so the cause of its failure is not confirmed.

No fix has been tried. A thread for each log would end the wait, but its deletes would then compete with the uploads for the store, and what that does to the backup's lag must be measured first.
A single shard whose own deletes take longer than that quarter would still be late.
