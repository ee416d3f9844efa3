# After a fleet's restore took a move back, lists got 503 without end

- **Promise:** C8, D9
- **State:** fixed
- **Test:** `FleetRestoreTest`, which now checks each shard's last entry
- **Cost:** One more entry for each shard that such a move had reached.

The tester of the operator's tools found it in 2 of 7 abrupt losses. The catalog's backup had a move and then a branch that the shards' backups lacked. After the restore, the organization's list got 503 until the move's target got another entry.

**Cause.** So that the target notices a gap, the restore gave it a last entry whose number no entry has. Nothing could bring its cursor that far, so the catalog counted nothing later as delivered. A list then asked each later branch's object, and one was lost.

**Fix.** The restore adds an entry after that number, which changes nothing. The test failed before.

**Set aside.** Having the list believe a lost database would have left delivery, and so trimming, standing still.
