# A copy of a libSQL replica's files can stay wrong

- **Promise:** a sync brings every acknowledged write
- **State:** open
- **Test:** `e2e/known/copied-replica-files.mjs`, expected to fail
- **Cost:** none

**Found by** the author of embedded replicas. A review then pointed out that a fix exists: refuse a replica at an unknown place.

**Cause.** Two copies share a generation. Once both are forgotten, the server may send one to the very place at which the other rests, and their requests are then the same. See [the design](../embedded-replicas.md).

**That fix was tried, and not kept.** With a 409 for each unknown place, the script's control failed: a replica that was never copied could not sync after its name was reused. The first copy's request is the same as that of a replica which was never copied. So both would be refused.
The manual of 0.4.0 promises the second that it need do nothing after a reused name or a restored shard, and tells apps not to copy the files.

**What was built.** The first script needed no luck, since every large sync takes a replica to the start of its next generation. The server now marks the steps of a replica that has come from an unknown place.
Such a replica never rests at a generation's start, and a second request from there gets every page. That case is "brings two copies to the database that has taken their name" in `e2e/src/sync.test.ts`.
What is left takes a copy that rests at the very frame to which the other is sent. The script now arranges that with 129 counted syncs. The two requests are then the same, byte for byte.
