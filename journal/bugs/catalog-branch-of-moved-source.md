# A branch into a pinned group said that a source which had moved did not exist

- **Promise:** C2, C18, C29, F21
- **State:** fixed
- **Test:** `DatabasesTest.aCopyForAPinnedGroupFollowsItsSource`
- **Cost:** a copy that meets a move starts again. Not measured.

**Found by** an independent test of the catalog.

**How it showed.** The source moved while it was being copied to the group's site. The call got 503, or its repeat 404.

**Cause.** The copy read only at the snapshot's route, and the edge passed its failure on.

**Fix.** The edge orders the copy through the `Locator`, which follows the source by its id, and the same revision is read at the new route. A snapshot that has expired meanwhile gives 503 and not 409, which would now be kept under the key.
