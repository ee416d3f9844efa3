# An era that an override had ended elected a leader, which gave a stale read

- **Promise:** B5, B9
- **State:** fixed, but for the limit below
- **Test:** `CatalogEraTest`
- **Cost:** a query to a shard that has ever been overridden or restored carries 6 more bytes

A review of the known bugs found it in the simulator. A shard was overridden with `a` and `b`, and took writes. Then `b` stopped, `a` returned to a disk and a mark that it had left before the override, and `c` started.

**Cause.** Only the members' own disks knew of the new era. To `a` and `c` it was a plain restart.

**Fix.** [The catalog's era rules](../overrides.md). Hosts learn it with the placements, edges send it with each query, and a replica that hears of it leaves the earlier era for good.

**Limit.** The two hosts and the client's edge may all have heard nothing of the override, if they are cut off from every routing replica that has. They then have exactly the inputs of a plain restart, which must serve.
An operator's override gives up the absent disk, so this takes a second lost disk.
