# What the fixes since 0.4.0 cost

Many fixes add a check to a query's way, so we measured their sum. The release (839cf090) and 5e687041 took turns, three times each, on an otherwise idle machine with 32 AMD EPYC cores.

```sh
taskset -c 0-11 bin/load usual 5000 5000:30 5000:40 lifecycles:20 --dir /tmp/load
```

The queries' figures are from the third step. A cell has the median and the range.

| Measure | 839cf090 | 5e687041 |
|---|---|---|
| CPU for a query, µs | 364 (354 to 392) | 361 (350 to 366) |
| p99 of a read, ms | 5.2 (4.4 to 7.1) | 4.5 (4.2 to 4.8) |
| p99 of a write, ms | 7.4 (6.4 to 10.0) | 6.7 (6.0 to 7.0) |
| Median of a create, ms | 12.3 (11.7 to 14.3) | 14.5 (14.0 to 15.1) |
| CPU for a lifecycle, ms | 7.4 (7.1 to 8.6) | 7.2 (7.0 to 8.6) |
| Filling 36,000 databases, s | 41 (35 to 42) | 49 (47 to 49) |

Queries show no cost. A create takes about 2 ms longer, and the fill a fifth longer. We did not trace which fix does that.

Later fixes are not in these figures, such as the pacing of large writes and the further witnesses. The load has no backup.

## What a database's life allocates

The test that bounds this at 300 KiB failed two of three runs of CI after the later fixes, and passed alone. It takes the least of 25 passes, and only one or two of them are under the bound.
Its last pass allocated about 10 kB more after other tests than alone, which is probably the compiler's doing. Reusing one buffer saved 2 kB, and the test now has a JVM of its own, as `WriteCostIT`. Its bound and workload are the same.
It now also [waits for the compiler](promises.md#three-tests-that-had-become-weaker).
