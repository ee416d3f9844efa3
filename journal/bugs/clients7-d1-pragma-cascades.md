# The D1 binding and flotilla mcp swallowed a PRAGMA, and children were deleted

- **Promise:** P1
- **State:** fixed
- **Test:** "kysely-d1" in `e2e/src/orms/foreign-keys.ts`, `e2e/src/d1/binding.ts` and `e2e/src/api/mcp.ts`
- **Cost:** a call that leaves the keys off, or ends with another setting, is refused

**Found by** a tester of clients. A lone `PRAGMA foreign_keys = OFF` succeeded, and the next call's `REPLACE` deleted all children. `recursive_triggers` was lost in the same way.

**Cause.** Both wrap each call in a transaction, where SQLite ignores that `PRAGMA` and the server lets it pass.

**Fix.** The binding repeats a call's last such `PRAGMA` after the `COMMIT`, so the server refuses the whole call. Refusing it in the binding was our first plan, but that would also refuse it under the token that the error advises.
`AgentPragmas` refuses it for `flotilla mcp`, whose tokens never have the keys off. Both refuse another setting that no statement of the call follows. One that a statement follows passes, since that is how a setting is used in a batch.
