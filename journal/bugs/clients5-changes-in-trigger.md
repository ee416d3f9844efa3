# Inside a trigger, `changes()` gave an earlier request's count

- **Promise:** D16, D17, P15
- **State:** fixed
- **Test:** `ChangesTest`
- **Cost:** a stream's first write on a borrowed connection, if it calls `changes()`, first makes an empty write of as many rows as the count; not measured

An independent test of clients found it. A trigger that tested `changes() = 0` after its own `UPDATE` accepted an overdraft, and left rows out. By the code, a trigger's second row could also see the count of the connection's last stream.

**Cause.** A stream goes on with any pooled connection, and SQLite's count cannot be set. So `changes()` gave our copy until `total_changes()` moved. But SQLite sets its count at each step of a trigger,
even one that changes nothing, and puts it back when the trigger ends.

**Fix.** Before a write that calls `changes()`, as the authorizer sees also in triggers, SQLite's own count is set by writing that many rows to the rollback detector, which holds nothing. Our copy is then dropped.
A write of temporary tables alone must not take the database's lock, so it uses a temporary table.

No smarter copy can work: when SQLite's count is 0, that may be a step that matched no row, or no step yet.
