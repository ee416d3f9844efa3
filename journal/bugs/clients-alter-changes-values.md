# ALTER COLUMN turned reals into integers

- **Promise:** P17
- **State:** fixed
- **Test:** `AlterColumnPropertyTest`
- **Cost:** not measured

An independent test of the clients saw 3.0 read as 3 once its column was text.
The cause and the fix are in [clients-retyped-index-corrupt](clients-retyped-index-corrupt.md).
