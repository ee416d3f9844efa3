# A dump with a bare Infinity was refused

- **Promise:** P20
- **State:** fixed
- **Test:** `ConversionTest.bareInfinityIsAReal`
- **Cost:** none

A review reported that D1's exporter writes an infinite real so; the shell 3.53 writes `Inf`. SQLite takes either for a column. After that very error, an `INSERT`
is now run again with `1e999` in the word's place among its `VALUES`.
