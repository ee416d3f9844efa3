# A push overwrites another replica's new row of the same id

- **Promise:** acknowledged writes survive
- **State:** open, and only with `accept_pushes`
- **Test:** `e2e/known/push-overwrites-new-row.mjs`, expected to fail
- **Cost:** none

**Found by** the study of [accepting pushes](../accepting-pushes.md), in which 15 of 25 hard cases ended unlike the replica.

**Cause.** The client sends an `INSERT` and a `REPLACE` as the same upsert. Refusing an upsert of an existing row would refuse every `REPLACE`. The guards that told them apart in 0.5.0 [broke other programs](sync-guards-broke-programs.md).
