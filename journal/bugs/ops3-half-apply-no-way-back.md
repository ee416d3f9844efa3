# After a fleet apply that was refused halfway, neither file could be applied

- **Promise:** O5
- **State:** fixed
- **Test:** `e2e/src/elastic.alone.ts`
- **Cost:** going back waits for a drain

An independent test of [that fix](fleet-refused-apply.md) added a host in another region, and drained one that a pinned group needs. The host was added and the drain refused. The earlier file was refused too, as it would forget an active node.

`apply.unfinished` now notes the nodes that an attempt adds. If the next file lacks one, and it never got a folder, the command drains it and forgets it. Taking any node that the folder does not know for such a one
would let a stale copy of the folder drain a live node. A drain's own rules still hold, so a fleet of under three hosts can only go forward.

By the code, the earlier file was also refused if the attempt had forgotten a drained node that it lists. Such a node is now passed over; no test shows that.
