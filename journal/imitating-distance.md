# Distance and large fleets on one machine

**Problem.** Faults that need distance or dozens of sites showed only on borrowed machines, or in a checker that needs root. Nothing in the test suite had either.

## Where to add the delay

| Option | Verdict |
|---|---|
| `netem`, or a tun device | Not built. It is the most faithful, but needs root. |
| A proxy for each pair of nodes | Not built. `up --detach` would leave another process, and ports and threads grow with the square of the nodes. |
| The dialler delays the answers by the whole round trip | A first hack. One-way messages, such as Raft's, arrived at once in one direction. |
| The dialler also delays what it writes | Only reasoned about. A large message waits for each part's write, so it would send 128 KiB for each delay. Bytes on their way would stop with a paused sender. |
| Each end delays what it receives by half | Chosen (`DelayLine`). A fleet with no delay has no such handler. |

The acceptor learns who is calling only from the handshake, so until then the dialler adds the whole round trip. It also waits one round trip after connecting,
because a link takes its patience from the time that connecting took.

Netty removes a closed channel's handlers, which would have lost the last bytes, so delayed channels allow half-closure and close themselves later.
A first version added the line only after the wait for connecting. A reset in that wait reached no handler, and 656 of them were logged in one start.

We expected a read at the leader's own edge to take no round trip, and wrote the end-to-end test so. It takes one, to the nearest follower.

## Many nodes in a JVM

One JVM for the whole fleet would share the most. But a region's loss should be a real `SIGKILL`, a node that halts ends its process, and the limit on open
files is for each process. So `LargeFleet` puts whole regions in JVMs of about 20 nodes, and gives the one that is lost its own. The only switch that this needed in the product is the size of the disk's reserve.

In a profile of such a start, two thirds of the time of starting a node went into PBKDF2. Netty passes the node's key through a PKCS #12 store in memory,
four times, with 10,000 rounds each. Nodes now run with one round.

The checker's full workload asks every edge after each change, and needed nearly three cores with 40 edges. On two, the sequencer was lost and the judge of availability failed, with no wrong answer.
We did not excuse that. A light workload, and three JVMs in place of eight, took the whole run from 514 to 240 s of CPU.

## Loss in the fault harness

The harness needs no privileges, so it cannot drop packets. Its proxies stall a stream by one round trip when a later packet would reveal the gap, and by up to 200 ms more when none follows.
The steady delay is the nodes' own, and not the proxies', because a proxy cannot delay connecting, from which a link learns its round trip.
