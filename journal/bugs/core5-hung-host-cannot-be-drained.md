# A host whose disk hung could not be drained

- **Promise:** O4, F3
- **State:** fixed
- **Test:** `HungDiskTest.thePlacerReplacesIt`
- **Cost:** See [the fix](core5-hung-follower-keeps-vote.md)

An independent test of the core found it. After 90 s of draining, the host was still a member of 9 shards.

It went on leading, since little was written, and a newcomer joins on its leader's answer to a probe, which waits for the leader's disk.
A hung leader [now hands over](core5-hung-follower-keeps-vote.md). The host also fails the placer's polls, so it is replaced like a dead one.
By the same means it is not chosen as a newcomer, and a founding that includes it is given up. Those two were read in the code, and have no test of their own.
