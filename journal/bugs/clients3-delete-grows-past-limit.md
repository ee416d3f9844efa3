# Over its limit, an account grew without bound by deletes

- **Promise:** B15, U12, C12
- **State:** fixed
- **Test:** `UsageTest.whatDeletesTakeIsBoundedInSum`, under an account's limit, a `size_limit` and a nearly full disk
- **Cost:** once deletes have added 64 pages to a database that may not grow, one that takes yet another page is refused. Deletes that take none go on working.

Found by an independent test of clients. `ON DELETE SET NULL` filled a stored column, and 400 deletes took a database from 12 KB to 100 MB.

**Cause.** [The allowance for deletes](usage-delete-blocked.md) was given anew to each transaction.

**Fix.** A restricted database has a ceiling on its pages in use. It was at first twice its size, and only in the leader's memory, which was [a bug of its own](delete-allowance-starts-again.md).

**Considered, and not built.** Giving no allowance to schemas that can amplify. The list has no end: stored columns, indexes on expressions, partial indexes, `SET DEFAULT`,
the default of an added column, a full-text index over a view. And ordinary tables that have one of those would lose deletes again.

The script failed before the fix, and holds with it.
