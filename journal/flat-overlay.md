# An overlay without objects, and the collector's settings

**Problem.** A young collection stopped a host of one core for 30 to 45 ms. On the wide load, a heap dump just after one showed that 126,000 of its 225,000 survivors belonged to the store's overlay.
Pooled connections, which had been blamed, were a third. Inserting into the overlay's skip list was also 1.5% of a host's CPU, and 17% of a routing replica's loop in the run of forty sites.

## The overlay

| Option | Verdict |
|---|---|
| A hash table, sorted only when somebody scans | Reasoned about. A scan on the loop could meet a sort of 15,000 keys, and every page load is a scan. |
| A hash table of prefixes, with a short list for each | Reasoned about. It would save about 1% more, but scans across prefixes would need a second design. |
| **A skip list within one `long[]`, and values in arrays of 1 MiB** | Chosen. A step of a search touches one line, and G1 does not copy arrays of that size. |

A layer's size no longer lengthens a pause, so checkpoints come after 10 MiB in place of 3. Each stores every record that has been in use, so fewer of them is less work.

**The first version kept its arrays too long.** A layer that had been promoted held them until the next marking. An overloaded host's old generation grew by about 10 MB a second, and each marking ended in a pause of 77 to 95 ms, nearly all of it to unload code.
Now readers hold a layer, and the last one empties it. The arrays are not reused, so a mistake in that count would throw, and could not give another key's value. A checkpoint also makes its changes one at a time, where it made a list of all.

## What each change gained

Five clusters ran the usual load at 5,000 queries a second, side by side on a quiet machine, with no AOT cache. Each row adds to the one above. The three windows are consecutive half minutes of one run.

| Build | CPU µs a query, three windows | The loop and the checkpoint thread, in the last | Pauses from second 160 on: each host's count, and mean in ms |
|---|---|---|---|
| 1277723c | 407, 436, 413 | 315 and 8 | 12 of 42, 10 of 43, 10 of 43 |
| The flat overlay | 397, 450, 398 | 314 and 6 | 18 of 31, 16 of 36, 8 of 39 |
| [Huge pages](allocator.md#huge-pages) | 395, 405, 392 | 311 and 5 | 20 of 28, 14 of 36, 11 of 42 |
| [Borrowed memory](borrowed-memory.md) | 398, 383, 397 | 301 and 5 | 20 of 29, 19 of 32, 9 of 40 |
| The settings below, and layers that are emptied | 391, 398, 380 | 303 and 6 | 9 of 28, 9 of 31, 9 of 32 |

Together that is 5% of the CPU by the medians, and 40% of the time in pauses. No single step's gain in CPU is beyond the noise. By itself the flat overlay made pauses shorter but more frequent.
The run says nothing of waits: two more clusters saturated the disk, and at 9,000 a second the generators, which had one core each, fell behind.

## The collector's settings

Each host of one cluster had its own settings, on a busy machine, at 5,000 queries a second. Those nodes were about two minutes old, and their caches were still filling.

| Setting | Pauses | Verdict |
|---|---|---|
| As before | 25 to 49 ms, every 10 to 15 s | |
| A young generation of 64 MiB | 10 to 18 ms, every 2 s | Rejected. It takes twice the time, and 6 to 9 ms of each pause go to scanning cards. |
| One of 24 MiB, with small cards | 6 to 23 ms, every 0.6 s | Rejected |
| One of 800 MiB | 107 to 139 ms while databases woke, and then 37 ms after 27 s | Rejected. G1 grows it by itself once pauses are short. |
| **Cards of 128 bytes** | A card takes 0.3 to 0.5 µs, for 0.6 to 0.9. | Chosen |
| **Promotion at the first collection** | 9 MB copied, for 15, at 11,000 a second | Chosen. The pauses of that pair were no shorter, probably because promotion touched new memory. |
| **More refinement between pauses** | 17,000 cards for 27,000, and 22 to 28 ms for 26 to 51, at that rate | Chosen. That host also had a goal of 120 ms, with 1% of it for cards. The 2% of 60 ms that is shipped has not been timed. |

**A heap does not grow just because `GCTimeRatio` asks.** Under half of its ceiling G1 accepts pauses of 1%, so with shorter pauses one host stayed at 279 MiB and marked every few seconds. `MinHeapFreeRatio` now has the first marking enlarge it.

## What is left

At 11,000 queries a second on a busy machine, a read's p99 was 24 ms, so the goal of 20 ms at 70% of the peak is not shown. In a trace at 10,000 a second the cores were 12% idle, and 10% of the reads took over 10 ms.
Only 0.8 of those points coincided with a pause. A core that was simply busy had 3.8, the second compiler 1.3, other programs 1.1, and checkpoints, flushes and compactions 1.7. So that tail is now mostly a queue, and shrinks with the cost of a query.

Of the survivors, the edge's tokens are now a quarter. Statements, new connections, databases' versions and the ledger's totals are 3 to 10% each.

A sync is still about 34 µs of each query at the customer's rate. It is three requests to this machine's disk, for the data, the inode and the flush. Seven tenths of its thread's CPU are the kernel's, so only fewer syncs would gain much.

## Reads of RocksDB on the loop

The audit's ring is now read in the background. The marks of databases that have moved, and each edge's highest attempt, are kept in memory. Together they were about 1% of the loop.
The loop still reads a database's record, an account's total, a ledger's record or a route that no cache holds. It also reads receipts of keyed requests, the catalog's trimmer's entries, and the ledger's audit blocks and size audit.
Most of those happen while an entry is applied, so taking them off needs a step that fetches what a batch of entries will use. That was not built.
