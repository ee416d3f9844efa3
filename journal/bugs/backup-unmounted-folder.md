# A backup went on into an empty mount point

- **Promise:** O27, O28, O31
- **State:** fixed
- **Test:** StoresTest.nothingIsWrittenToTheMountPointOfAnAbsentDisk, UploaderTest.claimsNothingOnTopOfAnObjectThatHasGone
- **Cost:** after a backup disk is emptied, an operator must make the fleet's folder again

An independent test of backups unmounted the folder for 6 s. The status stayed current, and `shard restore` gave 1 row of 30.

`FolderStore` took "the root is a directory" for "the disk is mounted", and made its folders again. Now only a control node makes the fleet's
folder, once, and notes that on its own disk. No node uses the store while the folder is away. [The judge](operator-missing-segment.md) refuses
a chain with a hole.

Checking only for the previous object was not enough: the uploader would begin anew on the mount point, and claim times that the mount then hides.
A control node that first starts, or has lost its disk, while its mount is missing still takes the place for a new one.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
