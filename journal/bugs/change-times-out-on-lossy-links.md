# On lossy links, a change can get 504 though nothing is down

- **Promise:** D9
- **State:** open
- **Test:** None shows it each time. `bin/soak --seed 151603 --site-delay 30 --loss 2 --minutes 5` showed it.
- **Cost:** none

The fault harness found it. That soak has now failed in four of five runs, on five builds, and [two causes](../slowest-percent-of-a-fleet.md) were mended along the way.

At d963791b, one of 136,131 operations broke the judge `available`, and no other judge objected. The order for a move got 504 after 2,085 ms, 34 s after the last fault. Its repeat succeeded, and the database arrived.

**Cause.** The sequencer had numbered the change, and gave up waiting for its confirmation. Two things fell into those 2 s. The move's target shard was handed back to its home, and had no leader for 0.7 s.
Then several other changes took 1.1 to 1.8 s, of which two need no shard, which suggests a link that was waiting to send a lost packet again. The logs do not show which of these held the change up. The machine was busy too.

**No fix was tried.** A change must be answered within 3 s, and each further loss of one packet doubles the wait for it. Sending each change over two links at once would make this rarer, but is a new design.
