# One account's 16 restores got other accounts' refused

- **Promise:** S15, S16, D9
- **State:** fixed
- **Test:** `RestoreTest.anAccountThatHasItsShareOfRestoresLeavesRoomForOthers`
- **Cost:** a shard may run up to 31 restores, where it ran 16

**Found by** an independent test of routing.

**Cause.** The bound was the shard's, with no share by account.

**Fix.** A `FairPool`, of which one account still gets 16.
