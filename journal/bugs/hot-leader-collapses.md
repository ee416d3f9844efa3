# A hot database's copies give their reads to a leader that is already late

- **Promise:** S16
- **State:** open
- **Test:** `HotReadsTest.aCopyAddsNothingToTheLoadOfALeaderThatIsLate`, expected to fail
- **Cost:** none

The developer who ran [a thousand nodes](../thousand-nodes.md) saw hot databases stay overloaded, while their copies passed nearly half of their reads on.
The test shows only that step: once questions take over a second, a copy gives every read to the leader. The collapse itself has not been reproduced on one machine, and no fix has been tried.

**Cause,** as read from the code. Each of these sends more work to the leader just when there is too much:

- `ReadCopy` gives up a question after 1 s, drops its late answer, and turns reads away until one is answered in time.
- `ReadEngine` passes on a read that its own scheduler refuses, and any beyond 8,192 that wait.
- `SpreadRead` and `ClientQuery` send a read to the leader after every failure, and the former also after 2 s.

**To try.** Let a question wait longer once a leader that is in reach has it, while the search for a leader keeps its 1 s. Let the edge give `OVERLOADED` from a copy to the client.
Merely refusing after 1 s would fail reads in an ordinary failover.
