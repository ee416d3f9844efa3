# An import refuses `ALTER COLUMN` and `vector_top_k`

- **Promise:** P17, V2
- **State:** fixed
- **Test:** `OtherExportersTest.aScriptMayAlterAColumn`, `aScriptMaySearchItsOwnVectorIndex`
- **Cost:** none

**Found by** the tester of the SQL dialect.

**How it showed.** Two scripts that the shell ran got syntax errors from `db import`.

**Cause.** `ColumnChange` could work only on a stream. And a vector index in a script has no options until the load ends, so the search wrote `libsql_vector_idx(e, )`.

**Fix.** `ColumnChange` works on a `SchemaEditor`, which an import has too. The search writes a comma only before an option.
