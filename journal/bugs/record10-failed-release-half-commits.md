# Half a transaction committed after a refused `RELEASE`

- **Promise:** D3, D14
- **State:** fixed
- **Test:** `RefusedReleaseTest`
- **Cost:** a call or two into SQLite for each `RELEASE`; not measured

**Found by** an independent check of clients' records, as an acknowledged write that was missing. `SAVEPOINT o`, an `INSERT` past `size_limit`, and `RELEASE o` gave `BLOCKED`.
The next `INSERT` was then answered ok. A `COMMIT` stored it without the first, and closing the stream lost it. The tester also saw `rows_written` one too high.

**Cause.** When the commit of an outermost `RELEASE` fails, SQLite rolls everything back and then leaves autocommit again, with its savepoints still listed.
A rollback was recognized only by autocommit, so the stream went on in an empty transaction, and the tally kept the undone rows.
The storage limit, an almost full disk, `block_writes` and a page that could not be read did the same.

**Fix.** If a `RELEASE` began with a write lock, and ends with none and outside autocommit, `Execution` sends `ROLLBACK`. From there it is treated as a failed `COMMIT`.
A deferred violation and an unknown name keep the lock, and so the transaction.

**The same elsewhere.** A large commit's entries go to disk after SQLite has committed. A refusal there, of a `COMMIT` or a `RELEASE`, dropped the whole transaction but left the stream in autocommit.
Now it is lost too. This was shown with a backing that refuses, not with a full disk.

Seven of the test's nine cases and the script failed before, and pass now. The other two check that the transaction stays open.
On a cluster, `RELEASE` and `COMMIT` gave the same answers, rows and `rows_written` under `size_limit`, the storage limit, `block_writes` and a rotation.
