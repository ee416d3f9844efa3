# A delete that had timed out deleted a later database of the same name

- **Promise:** C2, B4, B8
- **State:** fixed
- **Test:** `LateOrdersTest`; the simulator's faults `LATE_ORDERS` and `LONG_PAUSE`
- **Cost:** one more round trip to the centre for an edge's first change, and after some 10 s without one; a 504 for a lost answer comes at 2.3 s and no sooner. Not measured.

**Found by** an independent test of routing.

**How it showed.** A gateway was paused with a delete in its socket. The client got 504, repeated the delete, made the name again and wrote. When the gateway woke, the new database was deleted. A late create brought a deleted name back in the same way.

**Cause.** Every hop began a new timer, and the sequencer took whatever arrived.

**Fix.** Every change, and the override of a shard, is an *order* (`protocol/OrderSender`, `OrderReceiver`). It carries an expiry on the receiver's own monotonic clock, which the edge works out from the last answer, allowing for a fifth of drift. `Request.decide` checks it in each task that can append. A lost order's 504 is held until the expiry, or the client's next call could be overtaken within those 2 s. `Request.age` counts a closed socket as old, and the fallback without epoll, which could tell no age, is gone.

The script failed on 923f892 and holds now.

**Considered and dropped.**
- The gateway checks its socket's age: it mends one hop, and not a proxy or a paused sequencer.
- A delete names the feed position that its edge had seen: edges do not follow the feed, and it does nothing for a setting.
- The catalog's clock as the time base: it stands still without a sequencer, and shards do not have it.
- Holding back every 504: `CentralFaultsTest` showed that this delays the sequencer's own 504, whose entry is already in order. A receipt now tells the two apart.

A monotonic clock that itself stands still needed [a later fix](stopped-clock-outlasts-deadline.md).
