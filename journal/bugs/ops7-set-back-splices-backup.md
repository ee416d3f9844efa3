# A fleet that was set back spliced its new log onto its backup

- **Promise:** O27, O29, O30
- **State:** fixed
- **Test:** `UploaderTest.fleetThatWasSetBackIsKnownThoughItHasPassedTheBackupInTheSameTerm`
- **Cost:** A new leader fetches up to three objects of the backup before its first upload.

An independent test of the operator's tools put a fleet's older disks back and started it with clients writing. Exports of most databases then failed with a damaged page, while the status and `backup verify` were clean.

**Cause.** [The guard](ops-set-back-fleet-takes-backup.md) compared only the term and index of the archive's end. Both histories start from the same disks, so they elect in the same term,
and a log that passed that index before its uploader first looked seemed to continue the archive.

**Fix.** Once a term, the uploader compares the archive's last three segments with its log, byte for byte (`Overlap`). A damaged page in an export is now a sentence, not a stack trace.

**Set aside, by reasoning.** A random number in each term's first entry needs that entry, which may be days back. Taking any segment of the present term for foreign misses a fleet that elects twice while the store is away.

**Its limit.** Entries that the log has already cut cannot be compared. `backup verify` checks objects, and replays none, so it does not find a backup that 0.2.0 spliced.

[An identity for each history](../history-identity.md) has since replaced the comparison, and needs no log.

The test failed before the fix. The tester saw the script fail, and it holds now.
