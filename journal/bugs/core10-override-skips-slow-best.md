# The override threw away the one sound copy if its disk was slow

- **Promise:** O24, F3, B8
- **State:** fixed
- **Test:** `OverrideReachTest.theSoundCopyWinsThoughItsDiskIsSlow`
- **Cost:** an override first asks each member for its status, for 1 s at most. A member that answers, has a copy, and whose disk hangs must be stopped before the shard can go on without it.

An independent test of the core overrode a shard with one empty disk, one old one, and a sound one whose syncs took 1.2 s. The shard went on from the old copy,
and the answer named the sound member as having taken part.

**Cause.** Members listened for a fixed second, and an answer to a probe waits for its sender's sync.

**Fix.** The edge first asks who is in reach and who has a copy. Only those in reach get the order, and it names the copies. No member settles until it has heard from each.
After 30 s it calls the override off. The edge asks by the status call, which hosts of 923f892 answer too. Such a host ignores the names, and listens for a second as before.
