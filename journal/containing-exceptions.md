# Keeping an exception to its request

Any exception on a loop stopped the node, on the ground that it shows a broken invariant. Then [one race](bugs/edge-race-on-pooled-query.md) let any client stop a node, with all its shards, through a `NullPointerException` that had harmed nothing.

## Options

| Option | Why not, or why |
|---|---|
| Catch in the loop, around every task | A loop does not know whose task it is. The request would get no answer and keep its lock, and Raft's tasks would be caught too. |
| Catch around each step of a query, and undo that step | Nobody knows how far a step got before a bug. |
| **Catch around each step, and throw away the smallest thing that holds all of its state** | At an edge that is the query's pooled objects. On a host it is the read's session, the draft, or the database's object, which a change of leader throws away in the same manner. |

Throwing an object away also ends the other open transactions of that database. We accepted that, since a lock or a staged commit that a bug has left behind cannot be told from a sound one.

## What still stops the node

Stored and replicated state cannot be thrown away. The store's failures and records that do not parse are a `StateInDoubt`, and so is whatever giving an entry to the log throws. No catch keeps those.
The tasks that serve many requests at once, such as the watchdog's tick and the transport's, are not guarded either.

## The edge's guard

A step can throw just after it has passed its query to another loop, which may have ended the query and begun another with the same objects. So the thread that catches fails nothing itself. It tells the query's home loop which pipeline it was serving, and that loop fails it only if it is still open.

The steps that every query takes have their `try` written out, or use a closure that is made once, so a query allocates nothing more.

## Tests

Catching must not hide the next race. The simulator already failed a run on any logged exception, and each end-to-end test now reads its nodes' logs for one. `QueryGuardTest`, `BugsInRequestsTest` and `DraftsTest` plant an exception, and allow only that very one.
