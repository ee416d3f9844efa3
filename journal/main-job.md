# The peak and the slowest 1% of the main job

**Problem.** `flotilla bench` peaked at 1.4 times the first release, and at 70% of that a read's p99 was 11 ms. All tuning had been done under `bin/compare`, whose profile was flat.
The guess was that the peak was bound by a write's wait, and so by the gap between rounds. It was wrong: the twelve cores were full.

**How we looked.** A sampler read every thread's `schedstat` each 50 ms, and the generator counted reads over 4 ms in the same steps. So each burst of slow reads could be set beside
who ran, who waited for a core, and the JVM's pauses. Another thread took the loop's stack whenever one task had run for 1.5 ms.

All rows are single runs of `bench overload`, with five nodes on 12 cores of an idle machine. Only rows with the same letter shared a machine. The p99s are of later spans of 10 s at 70% of that row's peak.

| | Change | Peak | Read p99, ms | Write p99 | Kept? |
|---|---|---|---|---|---|
| a | None | 68,667 | 6.2 | 13 | |
| b | [Stable plans](stable-plans.md), and [compacting only where it pays](whole-create.md) | 79,931 | 5.9 | 13 | Yes |
| b | Each node takes a third of the cores for its own, and so has 3 client loops, not 8 | 99,021 | 6.4 | 13 | Yes |
| b | That with 2 client loops, and the whole heap touched at the start | 110,392 | 5.4 | 11 | No |
| c | 2 client loops, and the catalog's scrub in small steps | 104,986 | 5.9; 6.3 | 15; 16 | The steps |
| c | The heap touched at the start | 96,820 | 11; 6.7 | 22; 13 | No |
| c | The optimising compiler at the usual priority | 99,557 | 4.8; 5.6 | 11; 12 | No: the [soaks](write-queue.md) gain from the low one |
| c | No uncommon traps (`PerMethodTrapLimit=0`) | 98,661 | 6.0; 7.7 | 13; 16 | No |
| d | Compactions at the usual priority | 98,371 | 8.1; 37 | 16; 70 | |
| d | Compactions at nice 10 | 97,231 | 6.4; 5.5 | 16; 11 | Yes |
| d | That with 3 client loops | 98,092 | 5.9; 8.0 | 13; 17 | Yes |
| d | 2 client loops, rounds 0.7 ms apart and not 2, and a heap of 832 MiB | 106,595 | 7.3; 7.4 | 14; 12 | No: 40% more switches of the sync threads, for 0.3 ms of a write's median |
| e | None | 103,252 | 7.1; 6.3 | 14; 13 | |
| e | 32 methods never inlined, so that a deoptimisation hits less code (two runs) | 101,912; 104,040 | 5.8 to 8.7 | 12 to 17 | No |

## What held the loop

Of 379 ms that the loops spent in long tasks, the scrub of the catalog had 59% and its trimming 18%. A sample made some 500 reads of the store in one task, twice a second, from a minute after the start.
So short benchmarks never met it. Both now go in steps. That was not timed by itself.

## Wrong guesses

- **Two client loops for four cores.** They reach the same peak as three with less CPU, and were the default for an hour. At twice the peak they could not read and refuse fast enough: goodput was 71 to 81%, and a refusal waited up to 0.8 s.
- **`GCTimeRatio=999`, to make a busy heap grow.** In two runs of four it stayed at 256 MiB; G1 seems to ignore a ratio under 1% while the heap is small. Those two runs had no worse p99.
- **The collector.** Under `bin/compare` at 70%, generational Shenandoah had no pause over 3 ms and cost 14% more CPU. A read's p99 was 6.8 and 12 ms, against 25 and 12 with G1, and 7.8 and 12 with its heap touched.
  At 30,000 a second, which is PostgreSQL's 70%, the three gave 2.9, 4.1 and 2.6.

## What is left

- **The loops are nearly full at 70%.** Under `bin/compare` they are 82% busy at 30,000 a second and 92% at 45,000, since small batches cost more for each query. In the main job the node's loop is 83% busy. Anything that takes
  a tenth of its speed for a moment makes a queue, and most bursts lie beside a compaction or the optimising compiler, which still takes 0.2 to 0.5 of a core after 90 s.
- **Reads from other edges** are a fifth of the node loop's work, and could run on client loops. That was only reasoned about: it adds two hand-offs, and the client loops are as full at the peak.
- **The first second of a new kind of load** has waits of 70 to 180 ms, while the nodes and the generator open connections and compile. That alone is 1 to 2% of a span of 10 s, so the published p99 now follows a warm-up.
- **A sync is three writes** on an ext4 with no journal: the data, the inode for its time of change, and the flush.
- **400,000 active databases** cost twice what 10,000 do. Of the CPU, RocksDB's seeks and gets take 17%, verifying tokens 2.5% and the collector about 4%. Not changed.
