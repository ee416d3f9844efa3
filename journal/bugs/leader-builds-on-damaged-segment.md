# A leader read a damaged segment, and went on building on it

- **State:** fixed
- **Test:** `UploaderTest.aSegmentThatIsFoundDamagedBringsASnapshot`

The tester of the operator's tools found it. One bit flipped in a shard's last segment. The next leader read that segment to compare histories, passed over the failure, and appended to the log. The status was clean, and nothing after that segment could be restored.

Only a damaged part or manifest called for a new snapshot. A segment after the newest snapshot now does too, whether a new leader meets it or the weekly reading, which now takes in those segments.
A segment that rots between two such readings stays unseen until the next snapshot, or until `backup verify` runs.
