# Short errors were counted nowhere, and ran a leader out of memory

- **Promise:** S15, U17, O26
- **State:** fixed
- **Test:** `LimitsTest.shortErrorsCountTowardsTheAnswerInBytes`
- **Cost:** an error that finds no room loses its message

An independent test of tenants sent 30 batches of 99,000 failing statements. A message of up to 160 characters passed the limit and the pool
for answers, and characters were counted and not bytes.

An answer now has 8 KiB for errors, so that a full one can still say why, and the rest is charged in bytes like rows. With no room an error
keeps its code, by which clients decide, and gets a message of a few bytes. Failing the whole request was rejected, since its earlier
statements may have committed. The test failed on 923f892 and passes now. The script was seen to fail there, and holds with the fix.
