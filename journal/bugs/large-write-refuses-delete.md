# A large write made the delete of a branched source fail at once

- **Promise:** With nothing broken, every call is served
- **State:** fixed
- **Test:** `UploaderTest.oneBehindALargeWriteIsAwaitedUntilThatIsStored`
- **Cost:** none

The tester of the operator's tools found it in [the fix for renames](restore-loses-renamed.md). After a write of 8 MB in the shard, 20 of 20 such deletes got 503.

**Cause.** `FastLane` failed if more than one object's worth of entries waited, and that ended the delete's wait.

**Fix.** The wait goes on, and the lane tries again once the regular uploader has got further.

On a busy shared machine, the finder's script then had 2 and 1 refusals of 20, each after the full 1.2 s. Why those uploads were slow was not found.
