# A large reduce wrote pinned rows to a disk in another region

- **Promise:** a pinned group's data is stored only in its region
- **State:** fixed
- **Test:** `ReduceInMemoryTest`
- **Cost:** a `reduce` can sort or group 128 MiB at once, and holds that on the heap

**Found by** reading, and listed as a known issue.

**Cause.** A `reduce` runs on the ledger's leader, in an ordinary session. Its table was on the heap, but its sorts used the node's temporary files. So did the transaction that fills the table, once it passed 8 MiB, which nobody had noticed.

**Fix.** A session's backing may bring its own scratch space, which then takes every kind of file. That of a `reduce` is on the heap.

**Rejected.** `PRAGMA temp_store = MEMORY` covers the sorts, and not the transaction's spill.
