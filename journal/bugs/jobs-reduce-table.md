# A reduce refused a column named `rowid`, and rows far below the job's limit

- **Promise:** a reduce runs over the rows of any job
- **State:** fixed
- **Test:** `JobsTest.reduceTakesColumnsThatAreNamedAsTheRowid`, `ReduceInMemoryTest.longNamesOfDatabasesTakeNoRoomFromTheRows`
- **Cost:** the rows are parsed twice; the table may take 128 MiB, up from 96; past 24 MiB of names it is a view

**Found by** the tester of jobs. Both showed as 400.

**Cause.** Columns were added by `ALTER TABLE`, which refuses those names. Each row held its database's name, and one transaction kept each page twice.

**Fix.** The table is made with all of its columns, and filled in small transactions. Where the names would take much room, each is stored once.

**Rejected.** A view in every case is simpler, but would break `ORDER BY rowid` in small reduces that work today.
