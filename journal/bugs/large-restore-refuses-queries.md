# Queries get 503 while a large restore in place writes its pages

- **Promise:** D9
- **State:** open
- **Test:** `e2e/known/large-restore-refuses-queries.mjs`, expected to fail
- **Cost:** none

A reading of the manual found that two pages disagreed (X7). The API says that queries wait 2 s for a restore and then get 503, and the guarantees that every call is served with nothing broken.

**Cause.** A restore stops its database while it writes the pages that differ, and holds queries for only 2 s of that.

**No fix was tried.** Holding them for their whole time would serve them through a restore of up to about 30 s. A longer one needs its pages written beside the database, while that serves.
