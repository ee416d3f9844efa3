# A restore could bring back an organization whose delete had been confirmed

- **Promise:** B10, N5
- **State:** fixed
- **Test:** "shards whose three disks are lost" in `e2e/src/backup.test.ts`
- **Cost:** The operator's delete of or in an unknown organization gets 503 while the centre is down, and 504 while the backup is behind.

An independent tester reported that a deleted organization returned. Only that title was kept, so this way to it was read from the code.
With the store away, a delete got 504, and its repeat got 404. The manual takes that for a confirmation, but the backup still had the organization.

**Cause.** The sequencer holds "not found" back until the backup agrees. This 404 came from the edge's look-up of the slug.

**Fix.** When that look-up finds nothing for a `DELETE`, the edge has the sequencer say so.
