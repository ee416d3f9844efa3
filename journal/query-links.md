# Forwarding and confirming from any loop

**Problem.** A forwarded read crossed to its edge's protocol loop, ran on its leader's, and crossed back. A read at its leader waited for that loop twice, and for a follower's once.
With two thirds of the queries forwarded, three hosts of three cores peaked with their protocol loops 91 to 97% busy and each client loop half idle.

## The design

| Question | Choice | Why |
|---|---|---|
| Does a whole `Delivery` move to the client loop? | Only its first attempt | Leader searches, detours, settlements and look-ups would each have needed a copy for every loop. A failure crosses to the node's loop, and the same object goes on there. |
| Only lone reads, as plans' reads are sent? | No, every query | A read of a sleeping database would have paid a second round trip, or run with no attempt that its host can ask about. |
| Who shakes hands? | The nodes' loops, which then move the socket | Strangers, introductions and refused levels stay on one thread. Each end moves before it speaks, so no byte is on its way meanwhile. |
| One connection for each direction? | One for both | Calls and answers then share packets, and there are half as many. |
| What does a query do while its link is dialled? | It takes the node's connection | So no query waits for a handshake, and sparse traffic in a large fleet opens nothing. |
| Who judges a peer? | The node's link for requests, as before | A peer whose protocol loop hangs still answers pings on its client loops. A host's questions about an attempt also travel on that link. |
| When is the published role withdrawn? | In `Raft.writeTo`, and nowhere else | Every vote, term and life passes there before it binds. Hooks at each change would have been a dozen, and one could be missed. |
| A level that rises | Each end looks before each message. The receiving loop blocks until the folder is marked. | Closing the links instead would have failed open transactions at every finalize. |

The leader's part of `ReadBarriers` is gone: a leader's read no longer visits the node's loop, at any level. Its counts follow in a batch every 4 ms.
A read now relies on the object's flag for its gate. So an object that wakes behind a shut gate gets the flag, and a read looks at the gate before `stopped`, since a move stops the object and then opens the gate.

| Planted bug | First seed that `ANSWERS_ARE_CONFIRMED` fails |
|---|---|
| `ACK_OUTLIVES_A_VOTE` | 6 |
| `CLIENT_LOOP_TAKES_ANY_ACK` | 13 |
| `CLIENT_LOOP_TAKES_SILENCE_FOR_AN_ACK` | 2 |
| `READ_JOINS_A_CONFIRMATION_THAT_HAS_LEFT` | 2 |
| `ACK_OF_ANOTHER_TERM_COUNTS`; `ACK_IS_GIVEN_TO_ANY_LEADER` | 3; 2 |

Two more escaped 106 seeds, and were not kept. A read that ignores a failed round still meets its stopped object. A read that ignores a shut gate is still current, by our reasoning, and only spoils a move's counts.
The simulator runs the callers' side of the links. The sockets, their move and their silence have `QueryLinkTest`.
