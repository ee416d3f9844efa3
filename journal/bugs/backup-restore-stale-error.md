# `shard restore` failed again with an old error

- **Promise:** O31
- **State:** fixed
- **Test:** backup.test.ts, "shards whose three disks are lost"
- **Cost:** a restore that must fail loads the backup twice

An independent test of backups ran `shard restore` while the folder was away. With the folder back, 14 more runs failed with the old error.

A host keeps a failed load until it is asked, and the command ended at the first. It now tries each shard once more.
Letting a failure lapse at the host was rejected: a caller that asks seldom would never see one. The script failed on 923f892 and holds with the fix.
