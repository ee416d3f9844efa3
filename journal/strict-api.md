# Honouring or refusing all of a call

**Problem.** Each call read the fields that it knew, and a list named a few to refuse. Everything else was dropped: a mint with
`{"authorization": "read-only"}` in its body gave a full token, and `seed.time` branched from now.

| Option | Verdict |
|---|---|
| Longer lists of what to refuse | They can never hold a typo. |
| Note which fields a call has read, and refuse the rest afterward | By then the change has begun. |
| Validate against `openapi.yaml` at run time | The file would say what is allowed, and nothing would make the code read it. |
| A record for each body, and parameters declared on the route | Chosen. The table checks both before the action runs, and reading an undeclared parameter is a bug that throws. |

Headers go the other way, by a list of those to refuse, because proxies and libraries add their own without end.

**Real clients send more than they mean.** `@tursodatabase/api` puts `permissions: {read_attach: {databases: []}}` in every mint.
Turso's CLI sends a group as `Name`, `Location` and `Version`, and repeats the location in each create. Such fields are declared, and
taken only when they ask for nothing. `scopes: []` and `fine_grained_permissions: []` are refused, since they may mean "no rights".

**The operator's deletes were listed as the account's** because the CLI first fetched the account's API token. A claim in that token
could not tell them apart: the tenant holds the same one. So the admin token now opens an account's calls itself, which gives it no
power that it lacked.
