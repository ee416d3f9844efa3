# A deleted database outstayed the retention on a quiet shard

- **Promise:** O34
- **State:** fixed
- **Test:** UploaderTest.dataLeavesInTimeThoughTheLogIsIdle
- **Cost:** snapshots by age come 8 s sooner

An independent test of the operator's tools deleted a database and wrote nothing more to its shard. With a retention of 60 s, the backup still had
its row after 162 s.

Expiry read the store's clock from the log's newest object, and ran only after a snapshot or once an hour. It now reads the clock from the
[marks](operator-missing-segment.md) of an idle log too, and runs when the second snapshot comes of age.

The script failed on 923f892, and with the fix the row was gone after 73 s. The unit test was not run against the old code.
