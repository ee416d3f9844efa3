# A request that has run gets 504 when its edge has no room for the answer

- **Promise:** U16, X11
- **State:** open
- **Test:** `BudgetTest.anAnswerWaitsForRoom`, expected to fail
- **Cost:** none

The manual of 0.2.0 said both that nothing is changed past a limit, and that this limit ends in 504. A [review](../manual-disagreements.md) found the argument for keeping that not shown.

**Cause.** An answer's size is known only after its statements have committed. The answer is truthful: it says that they ran, and a repeat with an `Idempotency-Key` does not run them again.

**Tried: an answer waits at the edge until it has room.** It holds the memory that the limit is to bound. One account sent 200 queries for 8 MB each to a one-node cluster, and read no answer. One run each:

| | Resident memory, from 250 MiB | Afterward |
|---|---|---|
| With the 504 | 1,160 MiB at most | It answers |
| With the wait | 2,322 MiB after 12 s | The node had died |

A wait with a bound of its own is only a higher limit, with the same 504 past it.

**Not built.** An answer that is dropped and fetched again waits at its host instead, which has a bound too.
Only room that is set aside before a request runs would keep the promise, and at `answer_bytes` each, an edge would take eight requests at a time.
