# Listeners with long lists of tables ran a node out of memory

- **Promise:** an edge holds its limit of listeners, and gives the next 429
- **State:** fixed
- **Test:** `ListenerRoundsTest`
- **Cost:** a listener with a large request counts as several

**Found by** the tester of overload. About 7,500 idle listeners named 3,200 tables each.

**Cause.** Each took one place, whatever it made the edge keep, and took that only once its shard had answered.

**Fix.** A listener takes its places first, and one more for each 8 KiB of its filter, its token's rules and its request's head.

**Rejected.** A limit on the list would have refused calls that work today, and left headers and repeated parameters as other ways to the same end.
