# Slow pulls of one database ended an edge

- **Promise:** one tenant cannot stop a node
- **State:** fixed
- **Test:** "slow pulls of a replica whose schema needs a large patch" in `e2e/src/floods/one-node.ts`, which fails on 0.6.0; `MemoryWatchTest.whatNeitherTabsNorWorkShowIsAtLastBlamedOnWhoHasMostOpen`
- **Cost:** a pull or sync whose plan has no room at its edge gets 503

**Found by** a tester of the [last defence](../last-defence.md). A database had a full-text table and 2,000 triggers. About 185 first pulls that stopped reading ended the edge.

**Cause.** Such a pull's plan has a patch of the whole schema, here 8 MB. The edge kept it until the last page had been taken, in no pool. It came on the node's loop, so it was on no tab either.

**Fix.** A streamed answer's source says what it keeps, and that is charged to its database as an answer. The defence counts peers' answers as work, and as a last resort blames those who have most open.
Of 400 such pulls, 125 are now served and the rest get 503, also with the defence only watching.
