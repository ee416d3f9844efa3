# One stalled put halted a shard's backup

- **Promise:** O27, O28
- **State:** fixed
- **Test:** StoresTest.putThatTheBucketStopsReadingIsMadeAgainWithItsChecksum
- **Cost:** a link to the bucket must carry 128 KB a second for each put

An independent test of backups had a proxy stop reading in the middle of a put. The shard's backup stood still for as long as the connection did.

The socket's timeout bounds only reads. Each attempt now has a deadline that follows its size. The SDK ends an attempt by interrupting its thread,
which does not end a blocked write on a platform thread, so the put runs on a virtual one.

The script failed on 923f892, and with the fix the backup caught up after 55 s. The unit tests use calls that came with the fix, so they were not run against the old code.
