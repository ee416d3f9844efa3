# A lost database with an open move could never be deleted

- **Promise:** C32, O25, C30
- **State:** fixed
- **Test:** `MovesTest.theMoveOfALostDatabaseIsCalledOffOnceItsTargetShowsThatItHasNotTakenOver`
- **Cost:** none

**Found by** an independent test of the catalog.

**How it showed.** A shard was founded anew, and one of its lost databases was ordered to move. Its delete then got 503 for good.

**Cause.** A delete first has the source bar the move. The source said "not found" for a record with no data, and the sequencer asked again for ever.

**Fix.** A lost source refuses the target's pull, so the target reports at once. The bar stands once such a pull has shown that the target has not taken over, or the target says that it has lost the database too. Letting it stand at once would be wrong: the source may have frozen and handed over just before it was lost.
