# ALTER COLUMN failed while a parent's unique index was dropped

- **Promise:** P17
- **State:** fixed
- **Test:** `AlterColumnTest.worksWhileAParentsUniqueIndexIsDropped`
- **Cost:** none

An independent test of clients found it. With foreign keys on, a migration of drizzle-kit's got `foreign key mismatch`.

**Cause.** The new definition is tried by compiling writes to the table, which also compiles its keys.

**Fix.** After that error, the write is compiled with keys off. Merely to ignore the error would hide any other fault of the definition.
