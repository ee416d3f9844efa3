# Revoking API tokens, and rotating the signing key

**Problem.** An API token was a signature and nothing else, so a leaked one could be ended only by replacing the key
of the whole fleet. Checking one may not need the central region, and a new one must work at once on every edge.

| Option | Verdict |
|---|---|
| The account lists its live tokens by random id | An edge whose copy is a second old cannot tell a new token from a revoked one, so each new token, and each use of a revoked one, costs a catch-up round. |
| The account lists its revoked tokens | It grows without end. |
| One generation for the account, as groups have | It cannot end one token and leave the others. |
| Serials: the account has the live ones, and the count so far | Chosen. A serial past the count is newer than the copy, and one below it that is not listed is revoked. A stale copy can only be late. |

All four were reasoned about. The list rides on the answer that edges already keep for groups' generations.

The command line has the operator mint an API token for every command, and must work in a central outage. A new
token each time would need the centre and fill the list, so operator calls give the one named `default`.

**A stale copy could be late for ever.** An edge that was cut off, or whose routing replica was, went by its last list. A revoked
token could mint there for as long as the partition lasted, and an edge that restarted on an old replica did the same.

| Option | Verdict |
|---|---|
| A catch-up round for each use | It adds a round trip between regions to every call, and 70 of 80 replicas must answer. |
| Shorten the tokens that an unsure edge mints | It ignores `expiration`, and a revoked token could still delete. |
| Let the object judge | Every shard would need every account's list. |
| The replica says how old its view is, and the edge refuses past 30 s | Chosen. It adds no call: a replica is either fed, or already runs a round twice a second. |

Being fed counts as being current, because a sequencer that a successor has fenced loses its quorum and stops. The price: with the
centre down *and* too few sites for a round, API tokens get 503 after 30 s. Tokens for queries go on, as promise 2 demands.

**Keys** stay in the fleet file, and change by three rolling restarts. Keeping them in the catalog would spare the
restarts, but put the fleet's most valuable secret in the central store and its backups.

**Found on the way.** The JWT library accepts padding, and ignores the two spare bits of a signature's last character, so
each token had several spellings. Only the canonical one is now taken.
