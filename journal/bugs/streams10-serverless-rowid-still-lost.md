# Four more ways in which a repeat after a 503 stored 0 for `last_insert_rowid()` or `changes()`

- **Promise:** D5, D17
- **State:** fixed
- **Test:** `DeduplicatorTest.orHasOnlyChangedOne`, `theLastRowidOutlivesALostTransaction`, `andTheRefusalThatFollowsAKeyedRepeat`, `aStreamWithStoredSqlIsMarkedOnlyForASetting`, `itsLastRowidOutlivesALostTransactionToo`
- **Cost:** a client that asks about autocommit gets 429 and 5xx as Hrana errors in a 200 once it has updated or deleted a row too. Its transactions' batons have a new field, and are up to 50 characters longer.

An independent test of streams found them, after [the first fix](serverless-forgets-last-rowid.md). Each connection wrote, its next write was refused while two hosts were down, and it repeated that.

**Causes.**

- A keyed repeat's baton was marked by other code than the rest, and only for foreign keys.
- A transaction's baton had no numbers, so none followed the `ROLLBACK` of a lost one.
- A stream that had only updated rows was not marked.
- The first fix marked a stream with stored SQL, whose baton revives nothing. The refusal then closed it, and gave no baton.

**Fix.** `Stream.markFor` makes all marks. A marked baton that cannot revive its stream carries a bequest: the numbers for the stream that follows a refusal.
A stream with stored SQL and no setting is not marked, so it gets the HTTP error and keeps its baton.

The four tests failed before the fix, and the script stored four zeros. It now stores the right value in three cases. The stream with stored SQL gets 503, and then `STREAM_EXPIRED`, since it ends with its leader.

**Second fix.** A stream with stored SQL and foreign keys on got no bequest, so after the `ROLLBACK` of a lost transaction it went on with 0.
One condition had decided both whether to mark a baton and whether to put the numbers in it. The numbers now go in whenever they differ from those of a new stream.
