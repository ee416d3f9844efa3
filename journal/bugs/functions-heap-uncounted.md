# The heap of Flotilla's own functions counts against no limit

- **Promise:** other tenants are protected
- **State:** fixed
- **Test:** `TursoFunctionsTest.aCallsHeapCountsAsItsStreamsMemoryWhileItLasts`
- **Cost:** a call on megabytes can get `SQLITE_NOMEM`

**Found by** the tester of overload, as a lead: 300 such calls at once slowed another organization's reads. That run was not repeated.

**Cause.** A function copies and decodes its arguments on the Java heap, which SQLite's allocator does not see.

**Fix.** A call charges its stream eight bytes for each byte that it reads or builds, and the tables of a distance or a pattern, until it ends. The eight is an estimate.
