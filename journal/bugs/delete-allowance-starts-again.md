# A new leader let deletes double a blocked database again

- **Promise:** B15
- **State:** fixed
- **Test:** `DeleteAllowanceTest`, `DeleteCeilingTest`
- **Cost:** A delete that needs over 64 pages beyond the size at which its database was blocked gets `BLOCKED`. A large delete from a full-text index can. Level 6 has a flag in a commit and a field in a volume.

A review of the promises found it in the manual. In the test, a blocked database's deletes fill a stored column until one gets `BLOCKED`. After the leader's crash, the same delete succeeded and took 200 kB more.

**Cause.** Only the leader's memory had [the ceiling](clients3-delete-grows-past-limit.md), so the next leader computed it from the larger size. A move did the same. The ceiling was also twice the size, which is growth by any measure.

**Fix.** A commit's entry says that the database was restricted, and every replica works the ceiling out from that (`pages/DeleteCeiling`): the pages in use before the first such commit, and 64. The first free commit clears it.
It is in the volume, so a move carries it. The leader runs the same function over its unstored versions. `DeleteCeilings` is gone.

**Set aside.**

| Way | Why not |
|---|---|
| The ceiling itself in the entry | A commit's header is flat and full, so that takes a second layout. A flag is free, and release 0.5.0 ignores it. |
| The ceiling in a `Revision` | It would have spared passing the volume to a waking object. But moves compare revisions with those from the packed history, which would lack it. |
| Every commit without the flag clears it | A restore in place, an index's upkeep and an empty migration are not judged. A tenant could have had 64 more pages after each. |

Below level 6 the ceiling lasts only while the database is awake, so each waking gives 64 pages.
