# Large requests and answers on one core

**Problem.** Beside a tenant that kept sending 15 MB or fetching 32 MiB, a neighbour's p99 was hundreds of milliseconds. The
[line for the core](runaway-statements.md) did not help, because most of that time was in collections, which stop every thread.
[The first release's figures](first-release-figures.md#overload-and-noisy-neighbours) have the final figures and the method.

| Cause, from the collector's log and `perf` | Cure |
|---|---|
| Rows were objects, and eight answers grew at once: pauses of 50 to 250 ms, with over 1 GB in the heap. | Rows past 64 KiB are kept encoded. An account's large answers are built about one at a time. |
| Nothing stopped a client from repeating it: 190 refused answers of 32 MiB a second. | The ration: a debt in bytes, which the account's next large message waits for. |
| Jackson took five times a long string's size, partly in small arrays that were alive at each collection. | Long strings are read from the body's bytes. |
| The loop gathered bodies on the heap, read up to 1 MiB from each socket in a turn, and copied a whole answer at once. | Pooled blocks off the heap, and two reads a turn. |
| A turn that outlasted the line's 4 ms let the same account's next request in, until all of them ran. | An account waits 40 ms for its own turn to end. |

Memory that the process had not touched cost 2 ms a megabyte on this virtual machine, forty times the usual. So garbage hurt even between collections.

## What was tried

These are single runs of 10 or 15 s, at load averages of 10 to 70, so they show only large differences. Each is the neighbour's p99 in ms.

| Option | Result | Verdict |
|---|---|---|
| A ration of 32 MiB/s and encoded rows, alone | 37 beside requests; 12 beside endless rows | Not enough. It became 16 MiB/s. |
| Bodies in growing arrays on the heap | 35 to 162 beside requests | The loop cleared the arrays. Replaced by blocks. |
| Encoded rows in pieces of 256 KiB (7b7dc55) | 98 beside endless large rows | A collection copied them. Growing arrays gave 8 to 36. |
| `-XX:MaxHeapFreeRatio=100`, or 90 | 12 to 49 beside 20 MB answers; 29 to 162 beside requests | Fewer marking cycles, but the heap grows into untouched memory. Not kept. |
| `-XX:-ClassUnloadingWithConcurrentMark` | 32 and 33 beside 20 MB answers, against 29 | A shorter remark, and no gain. |
| A kernel slice of 100 µs for the loop and the workers | 37 against 33 beside 20 MB answers | No gain. |
| Charging time rather than bytes | On paper | It would slow scans, which harm nobody, and would vary with the machine's load. |
| Holding a finished answer at the edge | On paper | It would fill the memory that all accounts share, and miss the answers that are refused. |

A review found that one pipeline of 60 refused answers ran up a debt of minutes, so a request now waits again at 3 s. It also found that
a wait of 10 s at the edge could expire the request's own transaction, so that is now 5 s.

## What is left

- Answers of many small rows still set off a marking cycle about once a second, whose remark takes 15 to 30 ms. The next step is to write JSON straight from the encoded rows, with no objects between.
- WebSocket messages are rationed, but are still gathered on the heap. So are requests of very many small statements. Neither was timed.
- An edge does not ration the answers that come to it from several hosts.
- Eight allocating statements, or eight `LIKE`s, still cost one wait of 50 to 120 ms. We guess that it comes as they start together.
