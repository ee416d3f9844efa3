# One account's branches into a pinned group got other accounts' refused

- **Promise:** D9, S15, S16
- **State:** fixed
- **Test:** `CopiesTest.anAccountThatHasItsShareOfCopiesLeavesRoomForOthersAndGetsItBack`
- **Cost:** a shard may hold up to 512 copies, where it held 256

**Found by** an independent test of the catalog.

**Cause.** All accounts shared a shard's 256 copies, and each stays for two minutes.

**Fix.** A `FairPool`, of which one account still gets 256. [shared-places](shared-places.md) has the other bounds of this kind.
