# A push succeeded, and dropped the row that broke a constraint

- **Promise:** If a row breaks a constraint, `push()` throws and the server keeps nothing
- **State:** fixed
- **Test:** `PushTest.butNoOtherRowMakesUpForIt`
- **Cost:** A refused row whose key is NULL cannot be made up for by a later change.

This round's first tester of the clients found it with `@tursodatabase/sync` 0.4.4. The next pull removed the row from the replica too.

**Cause.** That version lists no columns in its `INSERT`, so every row had the same, empty key, and any later insert seemed to replace the failed one. Rows with NULL keys did the same in every version.

**Fix.** A change makes up for a failed one only if both have a value for each column of the key. The columns of 0.4.4 are read from its `SET` clause, so its replicas can still get past a row by writing it again.
