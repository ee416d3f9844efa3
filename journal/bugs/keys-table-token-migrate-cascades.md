# migrate() under a token for tables committed with the keys on

- **Promise:** P1
- **State:** fixed
- **Test:** "none of migrate() runs" in `e2e/src/orms/foreign-keys.ts`
- **Cost:** such a token cannot call `migrate()`

**Found by** a tester of foreign keys. The call resolved, and the children were gone.

**Cause.** Only the `PRAGMA`'s step got `SQLITE_AUTH`, and the other steps do not depend on it.

**Fix.** `KeysRule` refuses the whole request.
