# Failover within a second

## The problem

A killed or paused leader may cost at most 1 s, and a process that has plainly died 300 ms. `bench failover` took over 2 s in 7 of 20 trials, with five nodes on six busy cores.

## The protocol's share

No member may support a candidate while a lease that it gave can still run. A refused connection proves nothing, since a firewall or a proxy refuses too. So the only way to be quick is a short lease.

| Step | Was | Is |
|---|---|---|
| Votes are held | 600 ms from any message of the leader | 240 ms from its last heartbeat, which alone renews a lease |
| A dead leader's followers stand | At their next tick, up to 100 ms later | On a timer, as the hold ends |
| A candidate whose peer was still holding its vote asks again | At its next tick | As soon as that peer stands too |
| A silent leader is given up after | 8 or 9 ticks | 7 or 8, as the transport gives up after 700 ms |

In 100 simulated runs of each (`ElectionTest`), the first commit came 152 to 251 ms after a kill, and 611 to 796 ms after a pause.

The lease is 200 ms, and heartbeats are 100 ms apart. So reads now wait for a heartbeat's answer once it is 100 ms late, where it was 400 ms. They wait only for the excess, and nothing else follows from a lapse.
A shard whose nearest follower is more than 100 ms away, there and back, pays that on some of its reads.

| Set aside, on paper | Why |
|---|---|
| Take a refused connection as the lease's end | A leader behind a rejecting firewall would answer stale reads. |
| Heartbeats every 50 ms, for more slack | Twice the packets and wake-ups on every idle node. |
