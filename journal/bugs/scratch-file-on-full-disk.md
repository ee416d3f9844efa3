# A write that needed a scratch file on a full disk got an I/O error

- **Promise:** D8
- **State:** fixed
- **Test:** `SpillTest.writeThatGetsNoScratchFileOnAFullDiskIsBlocked`
- **Cost:** none

An independent tester saw it once, on a disk with no byte free. The test reproduces it with a disk that refuses to make files; there is no script.

**Cause.** A write is judged against a full disk at its commit. One that outgrew memory before that failed on its scratch file, and the exception became `SQLITE_IOERR`.

**Fix.** If a scratch file cannot be made or written while less than half of the reserve is free, the statement gets `BLOCKED`, with the cause.
