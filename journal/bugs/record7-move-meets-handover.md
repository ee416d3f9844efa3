# A move that met a planned change of leader ended the streams with stored SQL

- **Promise:** D18, C29, F21
- **State:** fixed
- **Test:** `MovesTest.storedSqlOutlivesAHandOverAtAnyMomentOfAMove`, for each side
- **Cost:** a database that arrives after its target's leader has packed its streams waits for one more message, or a second if the successor is silent

**Found by** an independent record of clients. Forty databases were moved about while hosts were drained, and some streams got `STREAM_EXPIRED`.

**Cause.** From the freeze until the database starts, its streams are in no object, only in the memory of the move on either side. A hand-over packed only awake objects,
and the source's successor threw away what it was sent for a frozen database.

**Fix.** A hand-over takes those streams along (`Moves.streamsUnderWay`), and the source's successor keeps them for the target's pull. Streams that reach the target after it has packed
go to its successor before the last parcel is logged. If that parcel is never logged, the successor pulls them again.

**Tries that failed.** Both were dropped on paper. A hand-over that waits for cut-overs needs a bound, as the other shard may be silent, and loses the streams at the bound.
Logging the streams would put many megabytes of stored SQL into the pause, and change the stored format.

The test failed on both sides before the fix, and so did the script.
