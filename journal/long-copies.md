# Copies over a long link

**Problem.** At a round trip of 100 ms, an outside checker measured 18 s to export 41 MB, 22 s to move it and 33 s to upload it. Each sent one part of 512 or 768 KiB and waited for its answer.
An upload's part waited for three round trips: to the leader, for its proof of leadership, and for replication.

| Option | Verdict |
|---|---|
| A fixed window of 16 parts | Only reasoned about. Nearby, it puts 8 MiB in front of the shard's small commits for no gain. On a narrow link the last part would outwait its time-out. |
| A window from the measured round trip and an assumed bandwidth | Only reasoned about. It has the same fault on a narrow link. |
| Widen while parts take under 1.5 times the quickest, and narrow otherwise | Chosen (`Window`). It needs neither figure. |

A move's next parcel begins where the last one ended, so its pulls cannot overlap. One pull asks for as many parcels as the window has room for.
An upload's last part commits, so it goes alone, and any earlier failure still means that nothing changed. The leader lets a part that came early wait for its turn,
because nothing keeps the order of calls that must first check a token or find a leader.

**What failed.** A restore of 20 MB first took 10 s in the simulator. Its first part filled no log entry and so waited for no replication, which made every later part look queued.
Each part now ends an entry, and it takes 2.3 s. The window needs parts that are alike.

Raft's own window of 2 MiB for each follower allows 20 MB a second at 100 ms, and is now 4 MiB. By itself, in the simulator and for 20 MB, that took a move from 3.05 to 2.61 s, and a
template's copy from 2.20 to 1.92 s. We expected it to help uploads too, and it did not: they spent their time widening, at three round trips a step,
and took 4.28, 3.63 and 3.64 s for 41 MB on real processes. So the leader now proves that it leads only for the first part and for a refusal.
It is no larger because a dozen shards share one connection, which turns messages away at 64 MiB.

**Result.** Three runs with 41 MB of random rows, on `flotilla up --site-delay 100` with four cores of a busy machine, through an edge that is not the leader. That delay has no TCP slow start, which a real link adds.

| Seconds | Export | Upload | Restore from another database | Move |
|---|---|---|---|---|
| At 100 ms | 1.96, 1.74, 1.72 | 3.20, 2.87, 2.67 | 2.48, 2.92, 2.44 | 3.36, 3.04, 3.29 |
