# A hot database's copies give their reads to a leader that is already late

- **Promise:** S16
- **State:** fixed
- **Test:** `HotReadsTest.aCopyAddsNothingToTheLoadOfALeaderThatIsLate` and `andRefusesTheReadsThatItHasNoRoomToKeep`. `e2e/src/overload.alone.ts` holds the promise on three real hosts, which are too few to show the bug
- **Cost:** a read whose copy is on an overloaded host gets 429, though its leader might have had room. A read waits up to 5 s, not 2, for a copy that is stuck but answers pings

The developer who ran [a thousand nodes](../thousand-nodes.md) saw hot databases stay overloaded, while their copies passed nearly half of their reads on.
The tests show that step. The collapse itself took 23 copies and has not been reproduced on one machine, before the fix or after.

**Cause,** as read from the code. Each of these sent more work to the leader just when there was too much:

- `ReadCopy` gave up a question after 1 s, dropped its late answer, and turned reads away until one was answered in time.
- `ReadEngine` passed on a read that its own scheduler refused, and any beyond 8,192 that waited.
- `SpreadRead` and `ClientQuery` sent a read to the leader after every failure, and the former also after 2 s.

**Fix.** A question that a leader has may take 4 s, while the search for a leader keeps its 1 s. It is asked once more if the leader fell silent meanwhile, as a busy one can.
So the reads wait at the copies, and the leader's cost stays one question for each. A copy that has no room for more refuses them, and the edge gives that 429 to the client.
Merely refusing after 1 s would fail reads in an ordinary failover.
