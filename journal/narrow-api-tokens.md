# Narrow API tokens

## The problem

Every API token had full power, so generated code that could branch one app could delete them all. A trial as a new user listed that among the first things that stop an app builder.

## What was decided

**A route is closed unless it says what opens it.** An endpoint lists its scopes. One that lists none refuses every token that has scopes, a group or a prefix, so a new route is safe when its author forgets. The names in a path are checked in one place. A test takes the edge's own list of routes, and compares what each scope opens with a table.

**The terms are signed in the token, under a new kind.** An edge must accept a token that is too new for its copy of the catalog, so the catalog cannot be what limits it. An older edge refuses the unknown kind. The catalog has a copy of the terms, for lists and for revocations that cascade.

**Whoever decides a call also checks the group.** A prefix is checked at the edge, from the name. A group cannot be, because a name may pass to a database of another group between a check and the act. So the reach travels with the call, to the sequencer, the object and the routing replica. To them, a database outside it does not exist.

## Options that were dropped

| Option | Why not |
|---|---|
| Look the database up at the edge, then act | The race above, and one more round trip. |
| 403 for a database of another group | It tells which names exist. An object now denies the database, and the edge gives the 404 that it gives for any unknown name. |
| Filter a list at the edge, as `group` does | The page's cursor is then the name of a hidden database. The routing replica filters. |
| End a deleted group's tokens at the edge, by comparing ids | An edge can know a token before it knows its group, and would give a false 401. The sequencer revokes them in the entry before the group's delete. |
| Refuse a lifetime beyond the minter's | Turso's client and our own send `never` unasked. It is cut to the minter's. |

## Ways round a scope that we found while building

- `db:configure` could delete a database by giving it an `expiration`, and `db:create` could empty one by a restore. Each now needs the second scope too. Turso lists restores under `db:create` alone, but its restore makes a database, and ours overwrites one.
- `token: true` in a create mints a token, so it needs `db:mint-token`. So does a job, which runs SQL.
- A repeated `Idempotency-Key` gives the first answer, with a new token for that database. A narrow token's keys are therefore kept apart, by its reach.
- The operator gives out the token named `default`. A narrow token may not take that name.
- Usage knows a group by its name. A token for a later group of that name would have listed the earlier one's deleted databases. A first fix compared sequence numbers, and [leaked](bugs/group-token-sees-earlier-group.md). Usage now keeps the group's id.

## What remains

- A folded database has no name, so a sum by prefix cannot include it. The answer says so, in `complete`.
- An organization has 100 API tokens, since they are all in its one catalog record. Expired ones make room. More live tokens would need a record for each.
