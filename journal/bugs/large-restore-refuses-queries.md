# Queries get 503 while a large restore in place writes its pages

- **Promise:** D9
- **State:** partly fixed
- **Test:** `RestoreTest.aQueryWaitsForALongRestore`; for what is left, `aQueryIsServedDuringARestoreThatOutlastsIt`, expected to fail
- **Cost:** the queries that wait count against their account's share of the host, and get 429 past two fifths of its room

A reading of the manual found that two pages disagreed (X7). During a restore of 400 MB, 61 of 62 queries got 503.

**Cause.** A restore stops its database while it writes the pages that differ, and held queries for only 2 s of that.

**Fix.** Each query waits for as long as its own time allows. Restores have their own gate for that, which no move opens.

**What is left.** A restore that writes for longer than `request_millis` still gives 503. It would need its pages written beside the database while that serves, but a volume stages one commit at a time. That was not tried.
