# A restore whose client had hung up replaced a later write

- **Promise:** B8, B9
- **State:** fixed
- **Test:** `e2e/src/late-changes.test.ts`, "replaces nothing if it is a restore, however fresh"
- **Cost:** two round trips to the client for each restore, one of them while queries wait, each with the client's delayed ACK (40 ms on Linux)

Found by an independent test of the core. A restore was retransmitted with its FIN, after its client had written elsewhere.

**Cause.** The leader asked the edge whether the client still waited, and the edge said yes unless it knew better. It learned of a hang-up only at `HangUpProbe`'s second write,
and never if the FIN was lost.

**Fix.** The edge says yes only once the client's kernel has acknowledged a byte that was sent after the question (`Sender.isWaiting`). The bytes are those of `HTTP/1.1 `.
Nine are enough for the check on arrival and two questions in each of four attempts, so the timed probe leaves a change's alone. With none left, the answer is no.

The script failed before the fix, and holds with it.
