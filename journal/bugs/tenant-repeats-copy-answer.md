# Each waiting repeat got its own copy of a large answer

- **Promise:** S15, O26
- **State:** fixed
- **Test:** `WaitingRequestsTest.repeatsGetNoCopyOfALargeAnswer`
- **Cost:** a repeat that waited gets 409 for an answer over 64 KiB, as a later one always did

Found by an independent test of what one tenant can do to others. 100 repeats under one key waited for a request with an answer of 30 MB. The leader ran out of heap.

**Cause.** `Deduplicator` copied the answer for each, outside every pool, and did not count them as requests.

**Fix.** A repeat that waits is charged to its account. It shares an answer of up to 64 KiB, and otherwise starts again at the gates, where it finds the first one's receipt or runs by itself (`QueryGates.follow`).

The script failed on 923f892 and passes with the fix. The test fails without it.
