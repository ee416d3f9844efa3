# Writers that waited for the lock kept their answers, and killed the leader

- **Promise:** S15, O26
- **State:** fixed
- **Test:** `WaitingRequestsTest.aWriterDoesNotKeepWhatItHadRead`, which measures the heap
- **Cost:** none

Found by an independent test of what one tenant can do to others. 400 pipelines each read 4 MB and then waited to write. The leader ran out of heap.

**Cause.** `Request.rewind` gave the answer's allowance back, but left its buffer full until the next turn.

**Fix.** It clears the buffer. The script failed on 923f892 and passes with the fix. The test fails without it.
