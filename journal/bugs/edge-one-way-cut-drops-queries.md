# When a leader could not dial an edge, that edge's slower queries all got 503

- **Promise:** B7
- **State:** fixed
- **Test:** `NettyNetworkTest.aCallGoesBackToACallerThatCannotBeDialled`
- **Cost:** a paused edge's queued requests are dropped after 1 s, not 0.7 s; the protocol between nodes has calls in both directions

Found by an independent test of the edge. With packets to an edge's `port` dropped, its quick queries worked and all that took over 40 ms got 503.

**Cause.** A host asks an edge whether slow requests are still awaited, and takes no answer for "no". It asked on a connection that it dialled itself, while
answers go on the one that the edge dialled.

**Fix.** The question, and the notice that a request is heavy, go back on the edge's own connection (`Lane.BACK`). They arrive whenever an answer would.

**A design that was dropped.** Keeping a request unless the edge says "no" would let each queued `BEGIN` of a dead edge hold the lock for 10 s, and a waiting write
outlive its token.

**A lead that stays unexplained.** In one of the tester's 11 runs on 923f892, every query got "no leader within reach" for 200 s; its logs are gone. Six more cuts of a
node's port with this fix, three of them the leader's, did not show it: 12 s into each, writes at that edge and at another succeeded.

The script failed before the fix, and holds with it.

That lead was [looked for again](../unexplained-failures.md), and did not show.
