# The dump of a UTF-16 database came back with other stored values

- **Promise:** P24
- **State:** fixed
- **Test:** `ConversionTest.theStoredValuesOfAUtf16DatabaseComeBackFromADump`
- **Cost:** the dump of a UTF-16 database with a stored column needs `writable_schema`. Its import protects a value that UTF-8 would change as it does [an older SQLite's](last8-stored-column-refusals.md), and the error blames that

**Found by** an independent test of SQL. A stored `hex(name)` of `61006200` came back as `6162`.

**Cause.** A dump [spells stored values out](sql8-dump-recomputes-stored-column.md) only if they are stale, which it judged in the source's encoding. But it loads as UTF-8.

**Fix.** It spells out all stored values of a UTF-16 database. Virtual columns hold no value, and follow the new encoding.

The test and the script failed before, and pass now.
