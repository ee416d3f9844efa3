# An unfinished commit's parts were removed in one step

- **Promise:** F3, D28
- **State:** fixed
- **Test:** `SpilledCommitTest.whatALostLeaderLeftOfItGoesInSteps`
- **Cost:** that database's next write waits one round of the log for each 16 MiB that was left; a new command

**Found by** the list of known bugs (4.10). The test shows the single step, with 80 MB. The stall at 10 GiB is an inference, and was not measured.

**Cause.** The first part of the next commit deleted every record of the unfinished one, on the loop of each replica: 2.6 million for 10 GiB.

**Fix.** `Unstaging` holds that database's commits back, in order, while entries of their own remove 32 parts each. Reads and other databases go on.

**Considered and dropped.** Leaving the records to the collector of garbage. They are at their final keys, so the next commit would make them visible.
