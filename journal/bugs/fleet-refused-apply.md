# A refused fleet apply had been half carried out

- **Promise:** O5, O4
- **State:** fixed
- **Test:** `e2e/src/elastic.alone.ts`
- **Cost:** none

An independent test of fleets changed a port and drained too many hosts in one edit. One drain had begun when the next was refused, and the old file did not bring the
old port back, since addresses were compared with the operator's folder.

`FleetChange` now rehearses the whole file against the placer's own rules first. A file `apply.unfinished` marks an attempt that broke off, and the next one then sends
every node. The rule on pinned groups needs the catalog, so it can still refuse halfway; the command then names what it has changed, and the old file undoes it. The script failed on 923f892 and holds now.
