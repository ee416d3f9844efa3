# A paused edge carried out old settings and restores

- **Promise:** C24, C12, B8, B9
- **State:** fixed
- **Test:** `DeadlineTest`, `RestoreTest.oneThatItsClientHasGivenUpReplacesNothing`, `LateOrdersTest.aLateChangeSetsNoExpiry`
- **Cost:** a restore makes two round trips to its edge, one of them while queries wait, and ends if its client hangs up. Not measured.

**Found by** an independent test of routing.

**How it showed.** An edge woke after 25 s with a `PATCH` and a restore unread. It set an expiry that had since been lifted, and wiped a row.

**Cause.** Only creates and deletes counted their time from when they reached the machine.

**Fix.** Every call but a `GET` does (`Routes.serve`), and its change is an [order with an expiry](routing-late-delete-kills-new-database.md). A restore can compare pages for minutes, so an expiry at its start would not protect a write that follows the client's giving up. Its leader asks the edge whether the client still waits, once the database takes no more writes. That needs no clock.

A repeat of a branch that was still being copied now goes on from its snapshot for 2 minutes only (`Branches.unfinished`); it had no limit.

The script failed on 923f892 and holds now.
