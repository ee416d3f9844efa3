# An empty folder that the wrong release had started was refused by the right one

- **Promise:** A node of the wrong release is shut out, and the right release then opens its folder
- **State:** fixed
- **Test:** `LevelMarkTest.aFolderOfAnyEarlierReleaseStartsAtTheOldestLevel`, `e2e/src/upgrade.alone.ts`
- **Cost:** One more file in a new folder, until its node meets a peer.

The test of rolling upgrades showed it as soon as this release ran two levels. No released version has it.

**Cause.** An empty folder is marked with its release's oldest level, here 4. The release after this one runs 5 and 6, and took the folder for one that had skipped an upgrade.

**Fix.** A new folder notes that its level is a guess, until a peer agrees with it or it is raised. A later release may replace a guess.
Release 0.6.0 deleted that note, since any older folder now opens. See [levels](../oldest-peer-and-oldest-folder.md).
