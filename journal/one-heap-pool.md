# One pool of heap

## The problem

One tenant could end a node, or outgrow its memory, in seven ways. Two earlier rounds had mended such cases one by one. A study then added up the heap's pools: 2,580 MiB, in a heap of 1,536. Free allowances times their holders came to over 120 GiB.

## The design

[Memory](../docs/internals/memory.md#the-heap) describes it. These were the choices.

| Question | Chosen | Set aside, by reasoning |
|---|---|---|
| How does the parent know its total? | It adds up its children when asked. | A counter of its own would be written by every loop for every query. |
| Does the parent know accounts? | Yes, and only asks its children once it is three quarters full. | With only a total, each child takes two thirds of what the last has left. One account that filled six would leave 7 MiB. |
| What happens to a commit that has no room? | Its writer waits before it begins. | Its size is known only after its work, and a 429 then wastes that. |
| Do changed pages and commits share a pool, as the study advised? | No. | Long transactions would then keep their account's small writes waiting for 30 s. A backlog drains by itself. |
| Where is a waiting connection charged? | In the statements' pool, with shares of its own. | The study's trial put it in the weight of its request. One transaction of 300 MiB would then have filled the host's requests for all tenants. |

## What the first tries got wrong

- **The gate for commits asked for no room,** since a commit's size is not known. Every database with no backlog then counted as quiet, the account reached the share that is kept for quiet ones, and its idle database got 429. A worker's turn now asks for 2 MiB.
- **A socket's streams shared a charge with its messages.** One small statement then crossed a block, and took the pool's lock. `SocketTest` caught it, and they have a charge of their own.
- **A download's pieces were counted, but for nobody,** so nothing refused the next slow reader. A tester's slow pulls led us to that. A piece now needs room in its tenant's share before it is fetched.
- **The table did not fit** while each worker had 1 MiB of changed pages free. It has 256 KiB.

## Measured

Each ran once, with the default budget, on four cores of a busy machine, and with no last defence.

| Load | Outcome | Another organization's slowest read |
|---|---|---|
| 900 KB to each of 2,000 databases | 1,576 were written in 32 s. The others ran out of time, and had no row. | 0.9 s, and 2.3 s for a write |
| 2,000 clients read 2 MB over slow links | The host lived. | 0.9 s |
| Transactions of 7 MiB wait | The host held 913 MiB, against 6,169. | |
| 5,500 sockets of 1,000 streams | 126 were let in. | 0.2 s |
| 8,000 listeners with nested claims | 1,800 were let in. | 0.3 s |
| Cursors that each have a token | 243 of 250 sockets were closed. | 0.2 s |
| Long table names in 1,200 branches | All were written. | 0.1 s |

A second run, after the remaining holders were counted and with the defence only watching, held too. It wrote 1,439 of the 2,000 rows, and the neighbour's slowest read in any load took 0.8 s.
Most writes that ran out of time got `SQLITE_BUSY`, whose message blames another stream. Only those that are still without room at their last moment get the 429 that names the cause.

With the defence only watching, 1,500 slow pulls were all let in, and the node held 2,236 MiB. Before pieces had an owner, 700 to 850 had ended it.

## What is still not counted

The last defence stands behind these.

- A draft's commit is counted only once it reaches the node's loop. It is what half a millisecond can write.
- The sum leaves 44 MiB of the heap if every part is full at once. It assumes 96 workers, and a node with over 16 cores has more.
- A turn's first 8 MiB of SQLite's memory are counted after 100 ms, and never refused.
- Reduces, providers' keys, the edge's cache of accounts and the kernel's socket buffers are bounded by their number alone.
