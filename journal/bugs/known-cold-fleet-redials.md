# A large new fleet got no sequencer, and slow nodes were redialled at once

- **Promise:** none listed; the brief asks for 1,000 nodes
- **State:** partly fixed
- **Test:** `NettyNetworkTest.aPeerThatIsSlowWithEveryHandshakeIsReachedInTheEnd` and `aPeerThatDropsEveryHandshakeIsDialledEverMoreSeldom`; `ColdStartTest`; `LargeFleetTest`
- **Cost:** a node that took connections and failed their handshakes is found again up to 0.8 s later

Known bug 4.4, seen once on 1,000 machines. Its two main causes were mended before 923f892, in the simulator only.

**What was left.** A dialler gave every handshake 3 s, and then began another within 100 ms. A node whose queue of handshakes was longer than that never finished one, and its callers
kept the queue full. Each failure in a row now adds 3 s, and doubles the pause, up to 12 s and 0.8 s. A refused or lost dial costs the peer nothing, so a node that restarts is found as soon as before.

**On real processes.** Before that change, 62 nodes with TLS in 20 sites, 40 of them routing replicas, were ready in 132 s on six cores that other work shared.
After it, 82 nodes in 40 sites, with all 80 routing replicas of the failed run, were ready in 126 s on twelve such cores, though loops stood still 349 times. Each was run once. Neither
showed the bug, so they do not measure the change; its two tests failed without it. The simulator's large fleet passes.

**What remains.** No fleet of 1,000 real nodes has been started since, so that start is not known to work. Nor has the lag of usage been measured again at that size: it was up to 47 s, on full cores (known bug 5.8).
No test on one machine shows either.
