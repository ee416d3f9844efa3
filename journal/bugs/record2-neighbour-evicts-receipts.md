# One account's large answers pushed out the receipts of another's writes

- **Promise:** O14, D7, S15
- **State:** fixed
- **Test:** `RecentWritesTest.largeAnswersPushOutNoOtherReceipt`
- **Cost:** up to 2 MiB more for each replica of a shard

Found by an independent check of clients' records. At a clean restart, one-row inserts got 504 beside a neighbour whose writes had answers of 50 KB.

**Cause.** All of a shard's receipts, with their answers, shared 2 MiB, so forty such writes left the leader unable to say what had been applied.

**Fix.** Receipts of over 512 bytes have a ring of their own, and leave only their attempt in the common one. That holds some tens of thousands of commits, and a faster neighbour could still outrun it.

On 923f892 the script gave 504 only to the neighbour in the one run made for this fix, so it passed; its finder saw it fail three times of three. With the fix nobody got 504. The test uses a new call, so it was not run without the fix.
