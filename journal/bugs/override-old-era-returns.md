# An era that an override had ended elected a leader, which gave a stale read

- **Promise:** B5, B9
- **State:** fixed, but for a limit
- **Test:** `CatalogEraTest`
- **Cost:** A query to a shard that has ever been overridden or restored carries 6 more bytes. A host that restarts while another member is down waits for a quorum of routing replicas.

A review of the known bugs found it in the simulator. A shard was overridden with `a` and `b`, and took writes. Then `b` stopped, `a` returned to a disk and a mark that it had left before the override, and `c` started.

**Cause.** Only the members' own disks knew of the new era. To `a` and `c` it was a plain restart.

**Fix.** [The catalog's era rules](../overrides.md). Hosts learn it with the placements, edges send it with each query, and a replica that hears of it leaves the earlier era for good.

**Limit.** The two hosts and the client's edge may all have heard nothing of the override, if they are cut off from every routing replica that has. They then have exactly the inputs of a plain restart, which must serve.
An operator's override gives up the absent disk, so this takes a second lost disk.

**The second fix.** A plain restart need not serve while a member is down and the catalog is out of reach too. So [a restarted voter hears from all others, or from the catalog](../old-disks.md#a-restart), and `norIfNobodyIs` passes.
What is left is that the routing replicas which they ask have missed the override as well. That takes a routing replica on the disk that was left, since every read quorum meets those that published it (`norIfTheRoutingReplicasInReachHaveMissedTheOverrideToo`, expected to fail).
