# Bringing deleted databases back was one try, inside one command

- **State:** fixed
- **Test:** "owes that after an override too" in `e2e/src/backup-recovery.test.ts`, `DamagedBackupTest.statusShowsThatARecoveryIsOwedUntilItsNoteIsRemoved`

The tester of backups found two cases. One refused request before the restore cancelled the step, and no repeat did it. An override that restored a shard never planned it. Both exited with 0, and a renamed database was gone under both names.

Only the command knew of the debt, and only while the shard had no copy. Now the host that loads a shard leaves a note in the backup before the shard can serve. The status shows the notes, and any later `shard restore` pays them.
The command fails if it has not, also where it used to skip the step because another shard was still lost.
