# Four trade-offs, built both ways

Leases against quorum reads, the pacing of fsyncs, SQL on the loop against workers, and deltas
against whole pages. In each the shipped side stayed.

## Method

Commit `a2c8d5a` has a switch for each variant, which the nodes read while they run. One cluster was
warmed for 56 s on all variants, and then ran each in random order for 3 s at each number of clients.
That was done three times on an otherwise idle 32-core AMD EPYC virtual machine. All five processes
shared 4 cores, over loopback, with 1,000 databases and 10% writes in a closed loop. The edge's load
shedding was patched out, since it refused the closed loop at that commit.

```sh
VARIANTS=base,quorum,lazy,sync1,prop1,prop2,inline,eager \
  bin/compare --systems flotilla --databases 1000 --clients 4,32,256 --warm-up 56 --seconds 3
```

Each figure is the median of the three runs. CPU is in µs a query, with its range, and waits are in ms.

| Variant | 4 clients: CPU | p50, p99 | 32 clients: CPU | p50, p99 | 256 clients: CPU | p50, p99 | A second |
|---|---|---|---|---|---|---|---|
| As shipped (`base`) | 287 (267 to 290) | 0.40, 2.0 | 131 (130 to 168) | 0.95, 4.6 | 90 (84 to 107) | 5.05, 24.0 | 38,300 |
| Quorum reads (`quorum`) | 348 (339 to 416) | 0.50, 1.8 | 181 (170 to 184) | 1.52, 5.0 | 100 (100 to 119) | 6.55, 21.1 | 34,300 |
| Fsyncs 1 ms apart (`sync1`) | 295 (282 to 362) | 0.41, 2.4 | 143 (141 to 156) | 1.03, 4.9 | 101 (100 to 105) | 5.64, 26.6 | 34,300 |
| Proposals 1 ms apart (`prop1`) | 311 (290 to 322) | 0.41, 2.4 | 145 (138 to 145) | 1.02, 5.1 | 96 (88 to 100) | 4.78, 25.2 | 36,400 |
| Proposals 2 ms apart (`prop2`) | 273 (264 to 291) | 0.37, 3.0 | 152 (132 to 176) | 0.99, 5.9 | 95 (89 to 114) | 5.11, 25.2 | 36,500 |
| The leader skips its fsync (`lazy`) | 296 (272 to 322) | 0.43, 2.3 | 159 (158 to 160) | 1.07, 6.1 | 103 (100 to 115) | 5.93, 26.9 | 33,900 |
| SQL on the loop (`inline`) | 229 (224 to 297) | 0.31, 1.9 | 142 (124 to 157) | 1.06, 5.4 | 100 (88 to 109) | 5.93, 30.5 | 31,400 |
| Whole pages (`eager`) | 312 (263 to 313) | 0.40, 2.3 | 151 (144 to 168) | 1.07, 5.2 | 105 (103 to 122) | 5.77, 26.9 | 33,800 |

The shipped variant's own CPU varied by up to 29% between runs, so the trial cannot see a smaller
difference, in either direction.

## What it shows

**Leases stay.** A quorum round, shared by the reads of one turn, cost 21% and 38% more CPU at 4 and
32 clients, beyond the shipped range. At 256 clients the rounds are shared so widely that the
difference is within the noise, and the p99 was no worse. Loopback flatters it: between sites each
read would also wait for a round trip.

**Fsyncs stay unpaced:** one starts as soon as the last has ended. The guess was that pacing would
save CPU, since an fsync costs about 100 µs of it. No variant saved a measurable amount, and each
raised the median p99. A disk that is slow paces itself, because writes gather while it works. In
`lazy` the leader synced only if its followers had not committed an entry within 3 ms, so each
write waited for the slower follower.

**SQL stays on workers.** The loop was 20% cheaper at 4 clients, where each query wakes a thread,
and no cheaper under load, where workers take queries in batches. One heavy query on the loop would
also stop the node's heartbeats.

**Deltas stay.** Whole pages cost 9 to 17% more CPU at the median, but the ranges overlap. The
runs were too short to meet compaction, and the bytes on disk and on the wire were not measured.
