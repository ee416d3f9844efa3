# `shard restore` loaded a backup that was ahead of the catalog, and later databases were damaged

- **Promise:** O31, O32, B4, B8
- **State:** fixed
- **Test:** `e2e/src/backup-refusals.test.ts`, "no shard is restored under a catalog that is older than its backup"
- **Cost:** such a fleet needs `fleet restore`, where `shard restore` seemed to work

An independent test of the operator's tools found it. The hosts, which were the routing replicas too, lost their disks, and the central store came back from an older copy.
`shard restore` exited with 0. Of 100 databases that were made and written afterward, 14 to 20 failed their checksums after a restart.

**Cause.** The load kept the objects of the history that the catalog had lost. The catalog gave their sequence numbers out again, so a new database lay on an old one's pages. Only `fleet restore` skips numbers.

**Fix.** A load from the fleet's own backup is refused if the catalog's folder has a note of a fork, or if the shard's cursor is past the catalog's last entry for it. The second covers the seconds before the note is written.
The error names `fleet restore`.
