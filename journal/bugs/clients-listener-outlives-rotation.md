# A listener that opened during a rotation stayed open

- **Promise:** a rotation and `block_reads` end a stream at once
- **State:** fixed
- **Test:** `LateListenersTest`
- **Cost:** just after `block_reads` is lifted, an edge that has not heard of that may still refuse a listener

**Found by** the tester of clients. 196 streams outlived eight rotations, and heard of later commits.

**Cause.** The leader judged a new listener's token, and answered a quorum's round later. The edge's shared subscription heard of the change with no such wait, and judged only the listeners that it had by then.

**Fix.** A listener is also judged by the subscription's record as it joins, unless its token is newer than that.
