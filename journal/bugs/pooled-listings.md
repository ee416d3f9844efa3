# PRAGMA module_list varied with the pooled connection that served it

- **Promise:** a pooled connection answers as a new one would
- **State:** fixed
- **Test:** `ConnectionPoolTest.aListingShowsNothingOfTheStreamsThatHadTheConnectionBefore`
- **Cost:** each such listing opens a connection

An independent test compared databases that share a pool with twins that do not. `PRAGMA module_list` could show `json_each` or a `pragma_…` table that
another database of the account had used. SQLite registers those when a statement first names them, and we do the same for our own functions. So the order of
`function_list` varied too, and `collation_list` keeps any name that an earlier schema mentioned.

| Option | Verdict |
|---|---|
| Close a connection that has registered anything | Every query with `json_each` would then open one. |
| Register everything, or drop the late modules, before a listing | The rows would be the same, but their order follows the history of SQLite's hash table. |
| **Ask a new connection** | It needs no list of what can be registered. |

The three pragmas, and their tables, now give the rows of a new connection to an empty database (`ListingPragmas`).
