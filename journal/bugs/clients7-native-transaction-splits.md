# A transaction of the native libsql client committed in part

- **Promise:** D3
- **State:** fixed
- **Test:** "keeps a transaction whole" and its neighbours in `e2e/src/api/native-libsql.ts`
- **Cost:** one more call between nodes for each of that client's transactions, to close its stream. Below level 7, or with no URL to give, such a transaction is refused

**Found by** two testers of clients. After a `BEGIN` through `all()`, or with an `INSERT` that was prepared before the `BEGIN`, a constraint failed and the app wrote on. Those writes committed one by one, and outlasted the `ROLLBACK`.

**Cause.** The client decides as it prepares a statement whether to close its stream after it. The edge reported the lost transaction only if no step had failed. It also let such a close end a transaction that was already lost.

**Fix.** The edge holds back every close that comes within a transaction. If the transaction is still open afterward:

| The statement | The answer |
|---|---|
| failed | The close gets the same error, after which the client keeps its baton. |
| succeeded | The baton goes into the `base_url`, and the next request takes it out again. |
| succeeded, and there is no URL to give | The transaction is rolled back, and its baton is marked as lost until a `ROLLBACK`. |

Refusing the cursor's `BEGIN` was the other option. It would have missed the prepared statement, whose `BEGIN` is a proper one.
A `COMMIT` that fails now leaves its transaction for the client's `ROLLBACK`, which had failed and hidden the error.
