# An import succeeded, and then every insert failed

- **Promise:** P21
- **State:** fixed
- **Test:** RequirementsTest
- **Cost:** An import compiles five statements for each table and view. Not measured.

**Cause.** SQLite looks up the functions and collations of a default, a trigger or a view only when a statement needs them, and an import ran no such statement.

**Fix.** `Requirements` compiles a `SELECT`, an `INSERT`, an `UPDATE` and a `DELETE` on each table and view, and searches each FTS5 table. It refuses the import if
the error names a function, a collation, a module or a tokenizer. Comparing the schema's words with a list of functions would have needed a parser, and a list to keep.

**What is still imported.** A view or a trigger that names a dropped table was as broken where it came from, and that error hides any later one in the same statement.
A column's own collation fails only the queries that compare by it, as before. A file that a fleet has exported is not checked, because it must come back.
Its dump is checked, since nothing shows who wrote a dump.
