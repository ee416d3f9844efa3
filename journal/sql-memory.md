# Bounding a stranger's SQL

**Problem.** One statement can ask for 16 GB (2,000 columns of `randomblob`), and the statement that fails must be that one.
SQLite's heap limit is for the whole library and takes a global mutex on each allocation.

`SessionBenchmark` on SQLite 3.40.1 at commit fb7d3e1, one run of each, in µs. The 32 cores were shared (load average 8 to 24),
so differences under a third mean little.

| Allocator | Point read | Compiled each time | Update | Open and first query | Point read, 8 threads |
|---|---|---|---|---|---|
| The system's, with no bound | 2.8 | 7.5 | 8.4 | 59 | 7.9 |
| The system's, with the statistics that `hard_heap_limit` needs | 4.1 | 8.5 | 14.2 | 108 | 26.2 |
| **Upcalls into Java, which charge each block to its connection** | 4.3 | 10.3 | 12.9 | 92 | 8.3 |

Only reasoned about: polling `sqlite3_db_status` from the progress handler, which misses sorters and aggregates and never runs
within a line of function calls; and a copy of the library for each worker, where neighbours would still share a limit.

The guess was that upcalls would add 100 µs to each open. They added about 33. They also closed two holes that nothing else reached,
because SQLite allocates where it reports no progress:

- **Compiling has no time limit.** Subqueries that each join the last one twice expand exponentially. The allocator checks the deadline
  every 256 blocks.
- **Recursion through views, common table expressions and triggers has no depth limit,** and a native stack overflow ends the node.
  The allocator also checks the stack's depth. Workers have 256 MiB of address space for the recursion that does not allocate.

## Functions that cannot be interrupted

The first plan was to list these as a known gap. Then the `sqlite3` shell took 4.0 s for `trim` on two texts of 40 KB, and 5.7 s for
`instr` on 1 MB. Both are quadratic, so at the value limit `trim` would run for days.

| Option | Verdict |
|---|---|
| Write them again in Java, with checks in their loops | Not built. A small difference from SQLite's would corrupt an index on an expression. |
| Check the lengths, and pass the call to a second, empty connection | Chosen. The result is SQLite's own. A call of `replace()` rose from 0.14 µs to between 1 and 2, on a busy machine. |
| The same for `LIKE` | Not built: overriding it stops SQLite from using an index for a prefix. Its pattern is limited to 1 KiB instead; 800 KB of text then took 0.8 s. |

Many slow calls in one expression still overrun the deadline. Only running SQL in a process that can be killed would close that.

## One budget for a node

Each ceiling had been chosen by itself, and on a node of 4 GiB they added up to 6.75: the heap 1.5, direct memory 1, open databases 0.75, RocksDB 0.5,
statements 1 and eight transfers 2. Now each is a share of one number, in `runtime.MemoryBudget`. All options were only reasoned about.

| Where the number comes from | Verdict |
|---|---|
| The fleet file | The heap is fixed before the file is read. |
| The machine's memory | Nodes that share a machine would each take all of it. |
| `-Xmx` | An operator who had raised the heap would find every other ceiling raised too, on an upgrade. |
| A variable that the launcher reads | Chosen. The price is two shares that are written down twice, which a test compares. |

Statements first had 512 MiB and transfers 256. But an account may hold only two thirds of a pool, so a lone statement failed at about 350 MiB, under
its limit; the hostile tenant's test found that. They now share one pool of 768.

The modest amount that each statement and transfer is always granted lies outside the shares: it is bounded by their number.
