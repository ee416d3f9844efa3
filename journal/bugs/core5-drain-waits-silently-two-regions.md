# In a fleet of two regions, a drain that waited for room said nothing

- **Promise:** O9, O4
- **State:** fixed
- **Test:** `FullDisksTest.theStatusNamesAWaitForRoomThoughAnotherRegionHasSome`
- **Cost:** none

An independent test of the core found it, as a new way to [a fixed bug](core3-drain-waits-silently.md).

**Cause.** The status predicted the repair by a rule of its own, and took a host of another region for a way out, which the repair never offers.

**Fix.** The repair notes each shard for which it found no host that is allowed. The status names those that have a host without room in their region.
