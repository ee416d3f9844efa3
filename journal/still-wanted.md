# Is a request still wanted?

A request must not commit after its client has hung up, or its token has died. Only its edge knows of either.
Release 0.6.0 asked the edge in three places: after a wait at a gate, during a wait for the lock, and for a client that could hang up unnoticed. Testers found two more places to wait, a scheduler and a link, and [lost confirmed writes](bugs/waited-write-commits-unwanted.md) through them.

## Where to check

| Option | Why not, or why |
|---|---|
| Ask the edge before every commit | It is exact, but adds a round trip to each forwarded write, with the lock held. Not built. |
| Ask after each kind of wait, as the tester's trial patch did for the scheduler | It passed both scripts of overload, but cannot see a link. On paper it also lets the scheduler's whole queue pass into that wait for free, and then run in one burst. |
| **Check just before a commit is published** | Every wait comes before that. The commit is staged, so nothing can get ahead of it. The request runs in its tenant's turn as any other. |

We chose the last, and deleted the gate's own question. A request that nobody wants now runs its SQL before it is dropped.

## How a host knows that a query is late

A host cannot time a wait on a link, so the edge dates each query. For each edge the host keeps the least difference that it has seen between that date and its own clock. Any more than that is a wait, wherever it was, so no scheduler or gate needs a time of its own.

An edge's first query has nothing to be compared with. To ask about it would add a round trip to the first write of each pair of nodes, of which a large fleet has very many. So the clock is monotonic, but starts at the wall clock's time, and the first guess is that the two agree.
If the edge's clock is behind, one question corrects that. If it is ahead, its first query's wait is underrated by that much. A clock decides only when to ask, and never an answer.

## How old an answer may be

An answer can wait on a link too. If it counted from its question, a distant or busy edge would never be heard in time, and its writes would never commit. If it counted from its arrival, one that had lain in a cut link would pass.
So it counts from its question plus the shorter of this round trip and the last. An edge that stays slow is believed at the second question.

The bound of 100 ms grows by two round trips. Without that, each write from a far region that had waited 100 ms would keep the lock for a round trip, and so make the next wait as long. That was reckoned, not measured.

## A silent edge

A failed question used to drop all of that edge's requests. Now they wait for up to 8 s. But a dead edge's write must not keep the lock from other edges' writers for that long, nor may its queued `BEGIN` get it.
So one that has left no trace is given back as soon as it is in another's way, with the code that makes an edge send it again.

## Lone reads

The host could pass a late lone read on to its object. But under overload that would move the client loops' work to the node's loop. The edge knows the token anyway, so it checks that itself, and only if the answer has taken over a second.
