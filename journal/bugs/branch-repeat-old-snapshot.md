# A late repeat of a branch went on from a very old snapshot

- **Promise:** C18
- **State:** fixed
- **Test:** `DatabasesTest.aRepeatThatComesMuchLaterTakesANewSnapshot`
- **Cost:** none

**Found by** reading the code. The edge kept an unfinished branch's snapshot until others pushed it out. Since 222da4d it keeps it for two minutes, as long as a shard keeps an unused copy.
