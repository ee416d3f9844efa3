# A host that comes back under load

**Problem.** A host's return cost far more than its death: a read's p99 was [2.9 s](cold-start.md#one-host-of-six) in the next 15 s, and 6.9 s in the first 10 s of a later run on a quiet machine.

That figure was partly the tool's. `kill` stops the load, waits until the host has all of its shards, and only then offers it everything at once. The new step `return` keeps the load on, and sends the host's clients back when its edge's `/ready` answers.
It showed two stalls of one to two seconds: when the clients came, and when the first shard came.

## What each change gained

Three hosts of one core ran the usual load at 4,000 queries a second, on a busy machine. Each row is one run, and adds to the one above. The later rows also have the changes to [the collector](long-pauses.md).

| Build | p99 in ms after the start | Worst 5 s as the clients come | As the shards come | Seconds until the clients are back; all shards |
|---|---|---|---|---|
| Before | 1,119, over 40 s | 1,333 | 2,150 | 4; 39 |
| `/ready` waits for the replicas, and a strained host is spared | 450, over 50 s | 679 | 1,501 | 9; 50 |
| Some SQL is run at the start | 161, over 50 s | 537 | 204 | 11; 37 |

**Clients.** They came while the host was applying its own log and what it had missed. `/ready` now waits for that, but for 10 s at most, since a shard with no leader must not keep clients from the others.

**Shards.** A follower's heartbeat reply says how long its node's queries have lately waited for the loop or for a worker. While that is over 10 ms and over the leader's own, the time toward the shard's return counts an eighth.
The shards were already due at different moments, so the first one's burst now holds up the next.

| Set aside, on paper | Why |
|---|---|
| Ask for one shard at a time | A host with a hundred idle shards would take minutes. |
| Stop the count altogether | The busiest host of a fleet would never lead its shards. |
| Judge by the host's CPU | A loop at a third of its peak uses half of the core, and the compiler takes the rest. |
| Leave out the leader's own waits | Two overloaded hosts would keep the work from a third that is less so. |

**The first shard.** We expected pacing to be enough, but one shard of four still stalled the host for 2 s. It had not yet run any SQL. In a profile the first compiler took 0.6 s of those two seconds, and 19 workers had been started.
A host now runs 360 small requests on databases in memory as it starts, at a low priority. An earlier entry [rejected a rehearsal](cold-start.md#a-cold-fleet-that-is-short-of-cpu) before the node listens. Nothing waits for this one.

## What is left

The edge's code and its cache of tokens are still cold when the clients come. A load balancer that ramps a server up would hide that.

A kill still slows the databases that are led elsewhere for half a second to a second. The survivors' cores are then full: the loop has half, and waking the lost host's databases a quarter.
With workers, background threads and the first compiler at nice 7, their p99 over 9 s was 107 and 66 ms, against 130 and 52 in the runs between. So priorities do not help.
Followers could keep the busiest databases' pages in memory, which is half of a wake. That was not built.
