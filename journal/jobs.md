# Jobs: one script over all of a tenant's databases

## The problem

A platform with 80,000 databases migrated them with a client's script. One took 26 s for 20,000. Such a script must keep its own record of what
it has done, cannot settle a 504 after a day, and competes with the apps as an equal. [The manual](../docs/use/jobs.md) says what was built.

## The options

Only the chosen ones were built. The others were rejected by argument, with no figures.

| Question | Chosen | Rejected |
|---|---|---|
| Where a job lives | The account's ledger shard, which needs no centre | The catalog, which stops in a central outage. A hidden database, which would need a name and a place from the catalog. |
| Who walks the targets | The ledger's leader sends lots of 64 to each data shard | Each shard walks its own with a logged cursor. A database that moves behind the new shard's cursor is missed, and canaries and `max_failures` need one count. |
| What proves a migration | Its id in the database's record, put there by its own commit | A receipt alone, which lasts a day. A table in the database, which the tenant would see, export and branch. |
| A job's id | Random | A counter, which a restored ledger would give out again. The new job would then count as applied. |
| How a retry finds its targets | It raises the job's round, and a failure of an earlier round counts as waiting | Rewriting 80,000 records in one entry |
| Where `reduce` runs | An ordinary session over pages on the heap | The scratch database of imports, whose sandbox is made for dumps |

The commit's format did not change. A migration is a keyed request whose key is `job:` and the id, so receipts already keep two attempts from
racing, and applying the commit copies the id into the record. An ordinary query pays one increment, and a keyed commit one look at its key's start.

A record keeps 32 ids. That is enough because only an account's latest 16 migrations may run: while one is among them, at most 15 earlier and 15
later ones can mark a database.

A target is logged as started before it is sent. That costs a second entry for each lot. Without it, a job that is cancelled during a failover could
not tell which of 80,000 databases to ask, and would report as unchanged some that were changed.

With 64 targets on each of a dozen shards, `max_failures: 5` would have let hundreds fail. So the number under way starts at the failures that are
left, and grows by one with each database that does not fail. A script that fails everywhere now fails on exactly six.

A first draft let a lot wait for its turn without limit. With slow scripts on a busy host, every lot would then have outlasted its call, and
its results would have been lost each time. A lot that has waited 5 s now starts nothing. This was found by reading, and has no test.

## What was checked

`JobsTest` crashes the ledger's leader or another host within 12 ms of a job's start, while eight databases are moving, six times on each of four
seeds. With the commit's key taken out, all four seeds fail, and so do the tests of a cancel during a failover and of the mark after a move.
`e2e/src/jobs.test.ts` kills each of three hosts during a job, with the centre down.

## Speed

The target was three times the rate of the best client's script. It is missed: a job was a quarter slower. These are single runs at 1ca9668d on
a busy machine, with five new nodes and the client on three cores. The `reduce` showed the update exactly once in all 80,000.

| On 80,000 databases | Time |
|---|---|
| Making a job | 0.6 to 0.7 s |
| Adding a column and updating a row, as a job | 29.8 s |
| Adding a column by a script with 128 connections, afterwards. Its update left the row as it was. | 22.8 s |
| A read-only job | 7.8 s |
| A `reduce` over its 24 MB | 0.7 s |

An earlier run on 10,000, beside a compiler, gave 12.8 s against 7.8 s.

Nothing was profiled. The guess is that both spend their time on the same work in the host: a change of schema closes its connection, so each
database opens one and loads its schema. A job saves only HTTP and one hop. If so, the target needs a migration to keep its connection from one
database to the next.

## What remains

- A tester found two gaps, which are [known issues](../docs/reference/known-issues.md). A dry run never commits, and so misses `size_limit`. A restore
  from another database brings its pages and not its marks.
- A read's p99 beside a job. The pace, which follows the host's rate of queries, has been neither tuned nor tested.
- A job's objects sleep at once, but their pages still pass through the page cache, and their schemas through the pool of connections.
- The console's list of jobs, and a judge in `flotilla check`.
- Tests of jobs across restores and overrides, and of the limits on rows and on kept jobs.
