# A corrupt store on a half-full disk filled it, and blocked its shards' writes until an operator acted

- **Promise:** O22, F3, O20
- **State:** fixed
- **Test:** `CorruptCopyTest`, `RecoveryTest.storeThatWasSetAsideCanBeDropped`
- **Cost:** On a disk with under two reserves free, a `corrupt-*` folder is deleted without asking

An independent test of disks found it. The store that was set aside kept its room, and the refill took the rest.

While such a folder exists and under two reserves are free, the refill now pauses. Once each shard that the catalog places on the node has a leader, which shows that a quorum
holds it, the node deletes the folder. Until then it might be the last trace of a shard, so it stays, and the status says so. The script held: no write was blocked.
