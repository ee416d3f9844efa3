# At a clean stop of the sequencer, rotations were answered before the backup had them

- **Promise:** S7, O33
- **State:** fixed
- **Test:** `SequencerHandoverTest.aStopAnswersNoRotationThatTheBackupLacks`
- **Cost:** A sequencer's hand-over waits for such uploads, within the 0.7 s that it gives open calls. A revocation that its term does not outlast gets 504.

An independent test of the backup's fixes stopped the only control node under rotations, lost the fleet and restored it. Of 40 tokens whose rotation had got 200, 7 worked.

**Cause.** The hand-over did not count [the wait for the backup](backup-fleet-rotation.md) among its open calls. The term's end stopped the uploader, which was taken for a failed store.

**Fix.** It counts them, and one whose term ends first says that its outcome is unknown.

The test failed before the fix. The tester saw the script fail, once, and it holds now.
