# An UPDATE got SQLITE_IOERR on the stream that had taken a schema past 16 MiB

- **Promise:** P1
- **State:** fixed
- **Test:** `StoredColumnCheckTest.aStreamThatHasMadeItsSchemaTooLargeToReadIsStillChecked`, which failed before
- **Cost:** a stream that needs its definitions after changing them reads the schema once more; not measured

**Found by** a review of the code, and then shown in a unit test. It took a table with a stored column. A new stream worked.

**Cause.** A schema that large is not read from its pages, so `Definitions` asks SQLite for it. But it judged the size by the schema that the connection had loaded, which does not follow the stream's own commits.

**Fix.** It also looks at the schema that it is about to read.
