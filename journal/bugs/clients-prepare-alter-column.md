# ALTER COLUMN failed through prepare()

- **Promise:** P2, P17
- **State:** fixed
- **Test:** `AlterColumnTest.itCanBeDescribed`
- **Cost:** none

An independent test of the clients got a syntax error. `prepare()` sends `describe` first, which only asked SQLite. `Pipeline.describe`
now knows the statement, as a write with no parameters or columns. The script failed on 923f892 and holds now.
