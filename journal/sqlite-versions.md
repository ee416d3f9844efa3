# Never running a database on an older SQLite

**Problem.** An older SQLite may not parse a newer one's schema, or may compute an index's expression differently. In a
rolling upgrade, a failover can hand a database from an upgraded host to one that is not.

| Option | Verdict |
|---|---|
| A version in each shard's state, which bars older members from leading | One failover then stops the databases that the newer host never touched. Moves, templates and uploads cross shards, and would each have to carry it. |
| A version in each commit | The same carrying, and a byte more in every log entry. |
| Hosts load two libraries, and switch when all have the new one | No refusal ever, but every upgrade takes two rollouts and a fleet-wide agreement. |
| Read the version that SQLite itself leaves in page 1 | Chosen. It goes wherever the pages go, and costs one look when a connection opens. |

Only the last was built. An outdated leader then had to get out of the way. Marking it as *leaving* would keep it from
standing for election, and so stop the shard when the upgraded host is the one that is down. Handing over once would
have it take the shard back ten seconds later, as the preferred leader. So it reports itself unfit for five minutes, and
still stands.

## Bringing our own

Debian's 3.40 is older than Turso's 3.45: `unixepoch('subsec')` stored NULL. The JDBC driver's SQLite exports only JNI, and we
compile no C, so the build takes conda-forge's, by checksum. Its builds before 3.48 or so lack the pre-update hook, which we need.

The step from 3.40 is not free. `(0.1 + 0.2) || ''` was `0.3` and is now `0.30000000000000004`, so an index on it misses its row.

| Option | Verdict |
|---|---|
| Set 15 digits again | Covers one difference. `'subsec'` in a partial index is another, and each release may add one. |
| Rebuild every database when a host starts | Wakes millions that have no such index. |
| `REINDEX` at the first query | Rewrites sound indexes, which can pass the limit on a transaction, and fills the history. |
| Check such tables at the first query, and rebuild what fails | Chosen. The commit moves the version in page 1, so it happens once. |

What happens to stored columns, and to an index that cannot be rebuilt, is in [a file of its own](stored-columns.md).

Not covered: a full-text index over a column of reals keeps the tokens of the old spelling until the tenant rebuilds it.
