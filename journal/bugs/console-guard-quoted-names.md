# The console's guard missed quoted pragmas, and refused an alias named temp

- **Promise:** S25
- **State:** fixed
- **Test:** `e2e/src/watch/console.ts`
- **Cost:** none

An independent test of [that fix](console-misleading.md) found that `PRAGMA "foreign_keys" = OFF` seemed to work, and that `CREATE TABLE z AS SELECT temp.a FROM t temp` was refused.
The patterns knew only bare pragma names, and took `temp.` after any run of words. They now allow SQLite's four kinds of quotes, and look for `temp.` only where the new object is named.
