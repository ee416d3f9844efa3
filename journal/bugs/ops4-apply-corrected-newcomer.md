# A refused correction of a newcomer closed the way back

- **Promise:** O5
- **State:** fixed
- **Test:** `e2e/src/elastic.alone.ts`, "goes back to the earlier file after one that was refused halfway"
- **Cost:** none

An independent test found it in [the way back from half an apply](ops3-half-apply-no-way-back.md), before any release. A second file gave the added node another site, and was refused. The note of that node was
overwritten all the same, so taking it back was refused too. The note is now written only for a node that the fleet does not have yet.
