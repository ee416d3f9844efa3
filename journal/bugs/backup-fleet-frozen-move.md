# A restored fleet kept a database frozen for a move that it had lost

- **Promise:** O33, C2, B4
- **State:** fixed
- **Test:** CatchUpTest.freezeForMoveThatTheCatalogLacksIsUndone
- **Cost:** none

An independent test of backups killed a fleet just after some moves. In the restored fleet those databases answered 404 for good.

A source logs its freeze as its own command, before any feed entry of the move, so leaving out the entries that the catalog lacked kept the freeze.
`CatchUp` now undoes any departure that the catalog does not know, and counts the bytes back in. That also frees the history of a database
that was still being copied. Cutting the log at the freeze was rejected: a snapshot can hold one too, and it would lose the neighbours' writes.

A fleet that 923f892 has already restored keeps such a record; `backup restore` reaches its data. The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
