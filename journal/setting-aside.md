# Setting a fork's losing copy aside

**The problem.** An override or a restore lets a shard go on without an absent member. When that member came back, it [deleted its copy](bugs/fork-loser-deleted.md), which was the only one of the writes that the operator had given up for lost.

| Option | Verdict |
|---|---|
| Halt, and let the operator save the data folder | On paper. Every member that returns after an override would need an operator, and no tool reads one shard from a folder. |
| A checkpoint of RocksDB, by hard links | On paper. It is instant, but lacks the overlay and the log, whose segments are reused. It also pins every other shard's files, so deleted data would stay. |
| Move the keys to another prefix of the store | On paper. It is a copy all the same, and needs an API to list, read and delete. |
| Write the state and the unapplied log to one file, and make the deletion wait | Chosen. The file can be copied and deleted with ordinary tools, needs no level, and is read by the code that replays backups. |

The first idea was to guard only the place where a committed entry is contradicted. Reading the other deletions showed three more:

- A restarted replica knows only its applied index to be committed, so its last confirmed entries are cut off as an ordinary tail.
- A restored shard's indexes leap, so its snapshot contradicts nothing.
- A restored region's hosts are no members any more, and simply retire.

A replica cannot always tell whether it is forked or only behind, because a snapshot's header does not say where the eras parted. Adding that would have needed a level.
So it saves the copy in both cases, and looks the last entry up in the new state's table of terms afterward. That look-up is wrong across a restore: the leap makes the old term seem to cover every index below it. So the file is then always kept.

A tail that is cut was first judged by the entry that replaces it, on the guess that this is the era's first entry. An independent tester showed the guess to be wrong: the heir's log may end in an entry of the old era that was never committed.
The tail is now judged by the leader's era. It counts as a healing only if the replica has seen that, in its appointment or in the era's first entry. Without that exception, each healing would leave a warning about entries that nobody had confirmed.

The time that saving takes on a large shard was not measured.
