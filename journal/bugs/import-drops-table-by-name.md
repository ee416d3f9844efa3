# An import dropped an app's table that was named like one of libSQL's

- **Promise:** P25
- **State:** fixed
- **Test:** `VectorImportTest`
- **Cost:** None

The tester of the operator's tools left this as a lead. An import, or a restore from the backup, dropped a table named `libsql_vector_meta_shadow`, or failed if it had no column `name`.

The import took the table for libSQL's list of vector graphs by its name alone. It must now also have that list's two columns.
