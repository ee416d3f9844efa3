# A write that was resent with its baton was applied twice

- **Promise:** D2, D22
- **State:** fixed
- **Test:** `DeduplicatorTest.aBatonThatHasWrittenIsRefusedByEveryLaterLeader`, `norDoesAHandOverThatWasGivenUpBringItBack`
- **Cost:** each replica reads and writes one small record for a write on an open stream outside a transaction, and keeps it for up to two days; not measured

Known bug 2.2, reproduced by an independent test of the project's history. A write with a baton succeeded, the leader was killed, and the same request succeeded again.

**Cause.** A baton that carries its stream's state works on any leader, and only its issuer knew that it had been used. The issuer forgot too, once it had dropped a later idle stream.
A hand-over that was given up could leave the successor with a used baton of a stream with stored SQL.

**Fix.** Such batons name their stream and count their turn in it. A commit stores its stream's turn among the receipts, so moves and backups carry it. A leader that cannot vouch for a baton
looks it up, and also refuses one that a running request has. A baton of 923f892 counts as the first turn of a stream named by its secret.

There is one record for each stream and not for each write, since every connection of `@tursodatabase/serverless` writes with a baton.

**What is left.** The record lasts one to two days, as a key does, and is kept for 16 million of an account's streams a day in one shard. A baton has no idle limit (D17), so to remember for ever would take unbounded disk.

The script failed on 923f892 and passes with the fix. The tests fail without it.
