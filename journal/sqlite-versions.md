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
