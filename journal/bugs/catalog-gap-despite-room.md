# The catalog's backup got a gap after 30 s without its store

- **Promise:** The backup gets a gap only once there is no room for the log that it lacks
- **State:** partly fixed
- **Test:** `TrimmingTest.theSequencerKeepsWhatTheBackupLacksUntilThatHasIt` and `soDoesTheNextSequencer`; for what is left, `evenIfItWasAwayAndHasHadToCopyTheCatalog`, expected to fail
- **Cost:** While the store is away, each control node's disk holds up to a million more entries. A checkpoint has one more field, which release 0.4.0 ignores.

A fixer read it from the code, while checking that the stated limit on gaps is one. An earlier tester had [seen such a gap](operator-catalog-gap.md) after 75 s. A database that was deleted in it could not be restored as it last was.

**Cause.** Shards keep their logs for the backup, but the catalog was trimmed by age alone.

**Fix.** The sequencer's own log keeps what the backup lacks. The first version let the backup's last entry go, which the uploader needs to compare. Its unit test passed, and an outage of 75 s on real processes still left the gap.

**A second fix.** A standby did not know where the backup ended, so a change of sequencer during the outage still left a gap. Each checkpoint now says so, and a control node that does not upload keeps its log from there. That also outlasts a restart. The test failed before.

**The limit.** An outage can last for ever and a disk is finite, so at some size either the log is dropped or changes are refused. That size is a million entries here, and 512 MiB for a shard.
Only the control nodes keep those entries, so one that had to copy the catalog anew during the outage, and then takes over, also leaves a gap. A restore to a time in a gap is refused.
