# Usage by database still counted the size of a deleted database

- **Promise:** B2
- **State:** fixed
- **Test:** `OverrideTest.itStaysSoWhileAnotherShardIsBehindOnTheFeed`
- **Cost:** None.

The simulator's seed 25067 showed it at 4b860bc0. Among overrides, a database had left its shard and was then deleted, and no later shard listed it. Half a second after the delete's answer,
the sum over the account's databases still had its size. The account's own usage was right.

**Cause.** For a database that has left the last shard that knows of it, the edge asks a routing replica whether it exists. A replica goes on naming a deleted database until
every shard has had the feed up to that entry, so that queries ask its object. The edge took that for a live database.

**Fix.** The replica's answer says when the catalog has deleted the database that it names.
