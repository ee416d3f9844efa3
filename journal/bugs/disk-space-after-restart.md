# A deleted database's space did not come back after a restart soon after the delete

- **Promise:** O21, O20
- **State:** fixed
- **Test:** `DiskSpaceTest.deletedRecordsGiveTheirSpaceBack`, with `afterRestart`
- **Cost:** One more small record in a checkpoint that deletes something; not measured

An independent test of disks found it. `Compactor`'s estimates of deleted bytes were only in memory, and a clean stop flushes the deletes, so the next start never saw them.
They are now stored in the tables with each checkpoint that changes them. The test's two new cases failed without the fix, and the script holds: the space was back in 27 s.
