# Eight moves from a dead shard stopped every other move to their target

- **Promise:** C30, F8, S15
- **State:** fixed
- **Test:** `MovesTest.movesFromAShardThatIsOutOfReachHoldUpNoOther`
- **Cost:** a shard may poll each silent source for up to 15 moves, beside its 8 copies

**Found by** an independent test of the core. A region was lost while 12 of its databases were being copied to one shard. Another account's move of 8 KB to that shard
had neither ended nor been called off after 150 s.

**Cause.** A move whose pull failed kept its place among the 8. It could not be called off either, since that needs a bar in the dead source's log.

**Fix.** A move whose last pull failed has no place, and tries on. Moves from such a shard start last, and not at all while 8 of them fail. One that is answered again in its
first round waits for a place, so they do not all copy at once when the source returns (`movesTakeTurnsAgainWhenTheirSourceReturns`).

**Tries that failed.** Giving the place to the next oldest was dropped on paper: 200 moves from a dead shard would each take a place for a pull's 5 s, two minutes in all, and then all pull together.
A first test dropped the pulls of some databases of one shard. That breaks the connection for the sound move too, so the test now names a shard that never answers.

The test and the script both failed before the fix.
