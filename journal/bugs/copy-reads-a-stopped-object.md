# A copy read an older version than an export had shown

Found by an engineer who read the code of hot reads, and had not written it. No release had it.

**What happened.** A restore in place stops a database's object, and so does a runaway statement. If the object still has commits in the log, it stays on
its leader's list until they have settled, but its last stored version no longer moves. The leader's own reads asked whether the object was still serving.
The answer to a copy's question did not. So an export or a branch could show a commit, and a later read on a copy could lack it. The window is the time between two syncs of the log.

**Fix.** `Leadership.openObject` refuses an object that has stopped, so the read goes to the leader's gates and waits there.

**Test.** `RestoreTest.aCopyIsNeverToldOfAnOlderVersionThanAnExportHasShown` was told of versions up to two behind, with syncs of up to 500 ms.

**Tried, with nothing found.** `CopyHistoryTest` suspends a copy's host through an override that uses a version number again, a restore that uses a schema
version again, and a move there and back. A shard's restore from the backup was not run. It begins a new term, as an override does, and a copy's pages never outlast a term.
