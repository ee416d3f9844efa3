# A ledger shard that is founded anew forgets its past hours

- **Promise:** O25, X4
- **State:** a limit
- **Test:** `e2e/known/lost-ledger-forgets-hours.mjs`, expected to fail; `LostLedgerTest`
- **Cost:** none

A reading of the manual found that two pages disagreed (X4). The totals come back, and a period that starts before the loss gets 400.

**No fix is possible** for the exact hours. They go by when the ledger counted a write, which only its three lost disks and its backup knew. The data shards' hours go by commit, so
taking those would change hours that are over. `shard restore` in place of the override keeps them.

**Monthly quotas are fixed.** They started from zero, since a new ledger hears all past usage at once and cannot tell this month's part. From level 5 it puts such an account's month in doubt,
and `MonthAudit` counts it again from the data shards' hours. The test is `LostLedgerTest.aQuotaCoversTheWholeMonth`.

**Jobs and audit entries** are stored data that no other data implies. A job's script and outcomes are only in its ledger shard, and an edge deletes an audit entry once a ledger shard has it.
With all three disks gone and no backup, two fleets that differed only in these are left the same, so nothing can bring them back. A fourth copy is what the backup is, and the override refuses to found a shard empty if it has one.
What the data shards do know is used: [a keyed migration still runs once](keyed-job-after-lost-ledger.md).

**Both now say so.** The audit list and the list of jobs were silently short, and a job that had run got "the job does not exist". The lists now have `lost_before`, and the 404 says that the job may have run.
The time comes from the first whole hour, since the founding command is applied below any new level and can store nothing new. A 400, as for hours, would have made the lists useless for good.
