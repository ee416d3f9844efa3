# For 2 s after the bucket was back, a rotation was answered before the backup had it

- **Promise:** S7, O33
- **State:** fixed
- **Test:** `UploaderTest.aWaitForAnEntryEndsAtANewFailureButNotAtAnEarlierOne`, `aWaitForAnEntryOutlastsTheFirstSnapshot`
- **Cost:** While the store is down, each revocation waits for one more try, of up to 1.4 s

An independent test of the operator's tools rotated a token a second after its bucket came back, lost the fleet and restored it. The old token worked.

**Cause.** The wait ended at once if the uploader's last step had failed, and the next step came 2 s later. A backup that began anew also counted entries as stored before it had a snapshot.

**Fix.** A revocation wakes the uploader, and gives up only for a step that began after it. An entry counts once there is a snapshot to replay it on.

The tester saw the script fail, and it holds now. The tests use calls that came with the fix, and were seen to fail with its logic taken out.
