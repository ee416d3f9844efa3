# A move lost the answer of a keyed pipeline that went on after its last commit

- **Promise:** C29, D24, D25
- **State:** fixed
- **Test:** `MovesTest.anAnswerThatIsLoggedAfterItsCommitWasCopiedGoesAlong`
- **Cost:** after the source changes leader, one round of a move copies all of the database's receipts again; two fields of a move's progress

**Found by** an independent test of the core.

**How it showed.** The write was applied once, but its repeat after the move got 409 in place of the answer.

**Cause.** Such an answer is logged by itself, and `Backlog` heard only of commits. So later rounds did not copy the receipt again.

**Fix.** `Backlog` hears of these answers too. That is not enough after a failover: an answer has no version, so a new leader cannot tell that one came after the last round.
A move's progress now names the backlog under which the last round began, and any other backlog copies every receipt once.
