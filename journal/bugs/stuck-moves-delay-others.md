# Moves that could not cut over kept other accounts' moves waiting

- **Promise:** S15, C30
- **State:** fixed
- **Test:** `MovesTest.movesThatCannotCutOverHoldUpNoOther`
- **Cost:** a shard may poll for more than 8 moves at once, ten times a second each

**Found by** an independent test of routing: 16 moves of databases with temporary tables delayed another by 122 s.

**Cause.** A shard copies 8 databases at a time, and a move kept its place for the minute that it waited for a cut-over.

**Fix.** A move gives its place up once it has caught up and its source names an obstacle. It goes on trying.
