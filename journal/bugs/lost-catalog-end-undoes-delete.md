# A catalog's backup that had lost its end passed for sound, and its restore undid a delete

- **Promise:** A restore gives all that was confirmed before `backed_up_as_of`, or refuses and says what is missing
- **State:** fixed, unless the shards' backups end within 10 s of the first lost entry
- **Test:** `CatalogEndTest`. `e2e/known/long/lost-catalog-end-undoes-delete.mjs` shows the rest, and is expected to fail.
- **Cost:** The restore past a gap in the catalog can now need `--accept-older`.

A tester of restores found it. The backup lost the catalog's last segments and its mark, while the shards' logs went on for 35 s. `backup verify` and the restore exited with 0. A new database was gone, and a deleted one was back.

**Cause.** Only the mark shows a lost last segment. Nothing compared the catalog's end with the entries that the shards had applied, and the restore dropped those in silence.

**Fix.** `CatalogEnd` refuses, in `backup verify` and in a fleet's restore, if the catalog has no mark at all and a shard had applied a later entry more than 10 s before its own backup ends.
The manual's way past a gap in the catalog leaves that very state, so `fleet restore`, `up --restore` and the chart got a way to accept it.

The first try passed its unit test and failed the tester's script: both the code and the test took a log entry for the command in it.

**Rejected,** by reasoning. The shards' entries alone would refuse a sound backup whose catalog's uploads had only stalled. Such a catalog still has a mark, in 0.6.0 too, since a mark is removed only after the next is stored.

**Still open.** Without the 10 s, a catalog that has had no mark yet would be refused for its ordinary lag. That is a new backup, or one of 0.6.0 whose catalog was never idle. So a shorter loss goes unseen.
So does a loss that leaves an earlier mark behind, or whose entries no shard applies. A catalog that has had no mark yet and stalls for over 10 s is refused, though nothing is lost from the store.
