# Logging a request whole or not at all

**Problem.** A request may commit several times, and a change of leader can come between two of its commits. Much of `StreamHandoff` waits for such half-done requests,
and one that cannot finish in time gets `SQLITE_INTERRUPT` for its remaining statements. The design review proposed that a request's commits become visible with one final entry.
A hand-over could then resend every unfinished request, and about 450 lines would go.

**What was tried.** Commits are chains of pages, so no other writer can commit between two commits that are still unpublished. The design therefore needs a request to keep the write lock
from its first write to its end. Commit 668422fb built only that half: it removed the two places where a request gives the lock up early. The next commit reverts it.
The final entry and the simpler hand-over were not built, because this half already broke two promises.

| Promise | What happened | Test in `WriteLockTest` |
|---|---|---|
| Requests that close their stream "wait for one open transaction, however many are queued" | A client sent `COMMIT` and the next `BEGIN IMMEDIATE` in one request, and kept the lock through both. [That bug](bugs/record5-chained-transactions-keep-lock.md) once made inserts wait 30 s. | `aRequestThatCommitsAndBeginsAgainLetsTheWaitingWritersIn` |
| "Readers and the writer never block each other" | An insert waited for the whole of another request's long `SELECT`, [as it once did](bugs/streams-read-holds-write-lock.md). | `aLongReadAfterAWriteLetsTheNextWriterIn` |

Three tests of `StreamHandoffTest` also failed while they set their scene, since their writers never came to wait as they do today.

**Why no variant helps.** The requests that the test of this known issue cuts short are exactly those chained transactions: each has committed, and waits for the lock again.
Logging a request whole only while nobody else waits would keep both promises. But it would leave that case, and so all of the code for half-done requests, and add a second way to commit.

**Decision.** Requests stay as they are. An error at a hand-over, which says exactly what was applied, costs less than starved writers in ordinary use.
