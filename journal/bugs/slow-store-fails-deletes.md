# With a slow backup store, deletes and settings got 504

- **Promise:** With nothing broken, every call is served
- **State:** fixed, but for a limit
- **Test:** UploaderTest.anEntryThatIsAwaitedLeavesWithoutAStep, anAwaitedEntryDoesNotWaitForAnEarlierUpload
- **Cost:** An entry that somebody waited for is in the backup twice.

An independent test of [the fix for undone deletes](fleet-restore-undoes-deletes.md) found it. With 300 ms for each request to the store, 9 of 16 overlapping deletes got 504.

**Cause.** One thread made all of a log's requests in turn. An upload took three, a mark three more, and a review about ten. A delete waited for whatever was under way, and then for its own upload.

**Fix.** `FastLane` uploads awaited entries on threads of its own, and makes its three requests at once. Segments could already overlap, so the regular uploader needs to know nothing of them.
The wait may now take 1.8 s. In one run of the finder's script, all 64 deletes got 200:

| Each request | The slowest of 16 deletes |
|---|---|
| 0 ms | 133 ms |
| 150 ms | 270 ms |
| 300 ms | 459 ms |
| 500 ms | 619 ms |

**The limit.** While the store is away, or a new sequencer has yet to list it, such a change still takes effect and gets 504. No design can answer 200 then:
if the fleet is lost next, the backup is the same as in a run without the change, so the restore undoes it. The only other answer is a refusal.
A caller must repeat either until the store is back, and a refusal would meanwhile also prevent a suspension, a block, or a delete that frees a full disk.
