# A restore took a folder that it could not read for an empty one

- **Promise:** O33
- **State:** fixed
- **Test:** `StoresTest.folderThatCannotBeReadIsNotEmpty`, `answerThatIsNoListIsNotAnEmptyOne`, `RecoveryTest.fileThatCannotBeReadIsNotTakenForAbsent`, `ArchitectureTest.noErrorPassesForAnAbsentFile`
- **Cost:** A question about an absent file takes two more system calls. Not measured.

A design review made a shard's folders `log` and `marks` unreadable. The fleet's restore exited with 0, and had lost a database.

**Cause.** `Files.exists` is false both for a file that is absent and for one that cannot be examined. So are its relatives, and `File.length` gives 0.

**Fix.** `FileChecks` answers that a file is absent only if a folder is known to lack its name, and throws otherwise. A rule of the build forbids the silent calls in every module.
The same pattern had these other effects, of which the first three were run:

| Place | What an error led to |
|---|---|
| A segment of a node's log, or RocksDB's file `CURRENT` | It counted as missing, so a sound store was set aside as corrupt. |
| A store's folder that links into a disk that is not mounted; the notes `only-copy` and `CORRUPT` | The node took the store for new, ignored the note, or set a sound store aside. |
| A bucket that answers a list with status 200 and a page that is no list | The SDK gave an empty list. |
| The `-wal` file of a database that is being imported | The import could go on without its last commits. |
| A control node's note of the backup's folder | The node made the folder anew, on the mount point. |
| A folder's `fleet.json`, and the notes of an unfinished restore or change | The command line took the folder for a new one, or the work for finished. |

**A wrong guess.** Taking only `NoSuchFileException` for absence is not enough. A link that leads nowhere gives it too, and so does a path through a plain file.
