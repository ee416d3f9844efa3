# The catalog's backup got a gap after 30 s without its store

- **Promise:** The backup gets a gap only once there is no room for the log that it lacks
- **State:** fixed, but for a limit
- **Test:** `TrimmingTest.theSequencerKeepsWhatTheBackupLacksUntilThatHasIt`
- **Cost:** While the store is away, the sequencer's disk holds up to a million more entries.

A fixer read it from the code, while checking that the stated limit on gaps is one. An earlier tester had [seen such a gap](operator-catalog-gap.md) after 75 s. A database that was deleted in it could not be restored as it last was.

**Cause.** Shards keep their logs for the backup, but the catalog was trimmed by age alone.

**Fix.** The sequencer's own log keeps what the backup lacks. The first version let the backup's last entry go, which the uploader needs to compare. Its unit test passed, and an outage of 75 s on real processes still left the gap.

**The limit.** An outage can last for ever and a disk is finite, so at some size either the log is dropped or changes are refused. That size is a million entries here, and 512 MiB for a shard.
A standby does not know where the backup ends, so a change of sequencer during the outage still leaves a gap. A restore to a time in a gap is refused.
