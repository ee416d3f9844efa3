# The serverless driver's repeat after a 503 stored 0 for `last_insert_rowid()`

- **Promise:** D5, D15
- **State:** fixed
- **Test:** `DeduplicatorTest.andOneThatHasInsertedARow`, `TrackedTransactionsTest.aStreamWithOnlyItsLastRowidHearsSoOfFailuresThatInviteARepeat`, `MisledClientsTest`
- **Cost:** once such a client has inserted a row, it gets 429 and 5xx as Hrana errors in a 200, and its requests leave the edge's short path. Not measured.

It was a lead of an independent test of clients. A connection inserted row 7. Its `INSERT INTO tags VALUES (last_insert_rowid())` got 503 while two hosts were down, and the repeat stored 0.

**Cause.** `@tursodatabase/serverless` drops its baton at any HTTP error. Only streams with a transaction or a setting got their refusals within a 200.

**Fix.** A stream with a last rowid is marked too, and the baton that follows a refusal carries the old one's state under a new name. The tests and the script failed before, and the script then stored 7.

**Second fix.** After a 400, a 401 or the like, the rowid was still lost. Those could be wrapped in the same way, but nearly every connection of that driver has inserted a row, and programs written for 0.2.0 see a dead token by its status.
After a broken connection or the driver's own time-out, no server can know that the new stream is the old connection's.
So `LastRowid` now refuses the function to a client that asks for the autocommit state, while its stream's last rowid is 0. That covers both, and no status changes. It also refuses a true last rowid of 0.

**Third fix.** That judged the statement's text, so it refused calls that are never made, as in `SELECT last_insert_rowid() WHERE changes() = 1`, and those after the first row of an insert. Both worked in 0.4.0, and independent testers found them.
The function is now ours, and fails only when it would really give 0 to that client. `LastRowid` is gone. `MisledClientsTest.itIsRefusedOnlyACallThatIsReallyMadeThen` failed before. Each call costs an upcall, which was not measured.

**Fourth fix.** A tester of clients found that `INSERT OR IGNORE` of an existing row, and then `changes(), last_insert_rowid()`, failed its transaction. It did so in the native `libsql` client too.
An `INSERT` that changed nothing now ends the doubt (`anInsertThatAddsNoRowCountsAsItsFirst`, which failed before). A baton does not carry that, so the two must share a request or a transaction.
At first any `INSERT` counted, and a tester stored a lost rowid as 0 after an upsert of a counter. That can still follow an ignored `INSERT`, where a program could not rely on the rowid anyway.

**Fifth fix.** A connection that never had a rowid and one that has lost it send the same request, with no baton, so 0.6.0 gave both 0 after an ignored `INSERT`. A refusal is better than a wrong answer, so 0.7.0 takes the fourth fix back.
A program that reads 0 there on a new connection now fails (`aForgottenRowidIsNotGivenAsZeroAfterAnInsertThatAddsNoRow`, which was expected to fail).
