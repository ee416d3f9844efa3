# A keyed payment whose repeat was refused was then made by its first try

- **Promise:** D6
- **State:** fixed from level 7 on, but for a limit
- **Test:** `EarlierTriesTest`, `e2e/src/paused-edge.test.ts`, and "a held-up first try" in `e2e/src/end-users/calls.ts`
- **Cost:** a keyed request that could commit, but writes nothing, takes a round of the log and about 200 bytes for a day. The next try under that key takes a round trip to its edge. Each keyed request takes one more system call at its edge.

**Found by** an independent tester of stored operations. An edge was cut off for half a second with a payment. The client repeated that at another edge, and was told "not enough money". Money came in, the link healed, and the first try paid.

**Cause.** A request that writes nothing leaves its key unused, and so left no trace for the first try to meet.

**Fix.** [The check of waiting requests](waited-write-commits-unwanted.md) alone made the tester's script hold, since its client hangs up. But many clients race a timer and leave the first connection open.
So such an answer now logs an `UnusedKey`, which is kept, moved and forgotten as a receipt is. A try that meets one may write only if it reached its edge later.

**Options.**

- To keep the refusal as the key's answer is simplest. But the manual promises that a request which wrote nothing leaves its key unused, and programs retry under it once the money is there.
- A note in the leader's memory costs no entry. But a new leader would know nothing, and could only refuse every keyed write that is older than its term. Those are the very writes that a failover must serve.
- To compare wall clocks would let a clock decide a payment. Two tries at one edge are compared by its own clock. Otherwise the host asks each edge how old its try is, and counts both round trips against the new one.
- To refuse an earlier try outright would fail one of two twins that both change nothing. So it runs, and is refused only if it would commit.

A request can lie unread at a paused edge, so its arrival is dated by the kernel, and not by the edge's reading of it.

**A try that failed.** At first only the new try's edge was asked, and after a move it had to be newer than the move. We took that for rare. A tester saw 18 of 1,152 sound retries get 503 in 46 moves, since each had waited at the move's gate.
The same tester hid a `COMMIT` behind a semicolon, so a request is now spared its entry only if every statement is of a kind that cannot commit.
Refusals for `block_reads` and for a missing operation logged nothing either, and now do.
A try whose order could not be found, since the other edge was paused, ran and logged nothing, so a still earlier one paid after its refusal. It now gets 503.
A second tester then saw a first try pay during a move, 6 times in 24. A shortcut took any try that was newer than the leader's last arrival for the later one, but a database serves before its move has ended. That shortcut now holds only if the refused try's edge has gone, and [the move has ended](fence-lost-in-move.md).

**What is left.** A try that is held up before any edge, by a client that keeps its connection open, cannot be told from a new repeat: both are the same bytes, and come after the answer.
A refusal of a token or of a suspended organization is not logged, nor is the edge's refusal of an app key's call. Otherwise a dead token or a public key could fill a database's room for keys.
Nor is anything logged while the disk is in its reserve.
