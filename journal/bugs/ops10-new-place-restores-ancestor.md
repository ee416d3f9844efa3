# A restored fleet that changed its backup's place could get a shard from the first fleet's backup

- **Promise:** O31, O33
- **State:** fixed
- **Test:** `e2e/src/backup-refusals.test.ts`, "an earlier fleet's backup does not stand in for one that has just changed its place"
- **Cost:** `restored_from` in the fleet file gains `successor_place`. Shards that a restored fleet has not yet restored cannot be had while it names another place, even a corrected typo, until that field is deleted.

An independent test of the operator's tools found it. Fleet A was restored as B, which ran on. B got another `folder`, and its hosts lost their disks before they had uploaded there.
`shard restore` exited with 0, and a database had 1 of its 21 rows, as in A. [The look through every earlier fleet](ops9-restore-of-half-restored.md) had brought the same to `fleet restore`.

**Cause.** "This place has nothing of the shard" was taken for "this fleet never had the shard".

**Fix.** An ancestor notes the first place of its successor's backup, and stands in only for that one. Otherwise the load is refused, and the error points to the manual's ways out.
A file of 0.2.0 gets the note when this release first writes it, so a change of place before the upgrade is not seen.

**A try that failed.** The error first named the noted place. An independent test of the fix followed that advice after two changes of place, and got a state without 20 of 22 rows. After a typo it demanded the typo back, and in a second restore it led in a circle. Only the operator knows which place was last used.

**Set aside.** Dropping the ancestor at a change of place leaves no way back. Looking in each earlier place would serve a stale state of any age from one that was left long ago.

**Replaced.** `successor_place` is now ignored. A restore refuses any backup that ends before [the shard's last era in the catalog](../overrides.md), unless it is given `--accept-older`.
