# A push that was sent again was applied twice

- **Promise:** a push's changes are applied once
- **State:** fixed
- **Test:** "is applied once if its request is sent twice" in `e2e/src/pushes.test.ts`; `PushTest.whatAnEarlierTryHasAppliedIsNotAppliedAgain`
- **Cost:** two look-ups in each push. Not measured.

**Found by** an independent tester of replicas. The rows of a table with no primary key were there twice.

**Cause.** The client reads its mark in one request, and sends the changes after that mark in the next. An earlier try can commit between the two, and the batch does not look at the mark again.

**Fix.** `Push` compares the stored mark with the one that it is to write, under the write lock. If that has been reached, it skips the changes. If only some have been applied, it refuses, and the next push has just the others.
