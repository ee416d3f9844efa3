# A tenant's SELECT halted the node

- **Promise:** S18, D9, B7
- **State:** fixed
- **Test:** `SqlFuzzTest`
- **Cost:** part of the cost of a warm read in [streams-failed-add-column](streams-failed-add-column.md)

An independent test of streams sent `SELECT count(*) LIKE '0' FROM pragma_optimize(0x10002)` four times, and two of three hosts stopped.

A stream that had run only cached queries skipped its clean-up, but this query commits. The `LIKE` then ended the turn on the loop, a check
failed in `Session.reset`, and nothing caught it.

The shortcut is gone, so every stream is cleaned up alike. `reset` closes a connection that fails, logs it and does not throw. An exception
in a turn drops that request and its connection, where it used to stop the object with all of its streams. No SQL is known that still
reaches those two guards, so no test shows them by themselves.

The fuzzer sends pragma functions, virtual tables and failing DDL through a leader. Its judge: every request is answered, no exception is
logged, another stream's transaction lives on, and the database is sound. 195 seeds of 150 requests passed. On 923f892 the fixed case fails,
and the fuzzer had not ended after nine minutes. The script was seen to fail there, and holds now.
