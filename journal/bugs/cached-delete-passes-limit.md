# A `DELETE` that was compiled with `foreign_keys` off passes the size limit

- **Promise:** growth through a trigger is refused over the limit
- **State:** fixed
- **Test:** `CachedTraitsTest`
- **Cost:** none

**Found by** the tester of reads.

**How it showed.** One stream ran a `DELETE` with `foreign_keys` off. For later streams, its cascade's trigger then added rows over `size_limit`.

**Cause.** SQLite compiled the cached statement again, but its `Traits` stayed those of the first compilation, which had no cascade.

**Fix.** The cache keeps a statement apart for each state of `foreign_keys`. Any other setting, such as `recursive_triggers`, empties it.
