# A fleet that was set back went on uploading the shards that had been idle

- **Promise:** O29, O33
- **State:** fixed
- **Test:** `UploaderTest.aNoteAboutTheCatalogStopsAShardBeforeItsNextSegment`, `aShardThatWasIdleKnowsASetBackByItsFeedEntries`
- **Cost:** One more list of the store for each segment. Once for each leader and epoch, a list of the catalog's log and a get of one segment. Not measured.

An independent test of the operator's tools deleted databases just after a set-back fleet had noted the loss. In the restored fleet they were listed and answered 503 for good, and `verify` passed.

**Cause.** A shard that had been idle in the lost history continues its own archive, and read the catalog's note only every 20 s. Its new feed entries had numbers that the restored catalog gave to others.

**Fix.** An uploader looks for the note before each segment. The note may come later than that, as when the store returns to all nodes at once. So a shard also compares its first feed entry of each epoch with the catalog's archive, and leaves the note itself if that has the number for another shard.

**Its limit.** While no sequencer runs, nothing shows the loss to such a shard. Writes of that time reach its backup, and a restore has them too. They continue the state that the backup had.

The tester saw the script fail, and it holds with the fix. The unit tests failed with the fix switched off.
