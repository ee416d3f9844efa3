# The last defence counted network buffers twice, and never ended its bar

- **Promise:** whoever was barred is served again within 10 s of the load's end
- **State:** fixed before it was released
- **Test:** `ProcessMemoryTest`, `MemoryWatchTest.networkBuffersThatStayAllocatedKeepNobodyBarred`
- **Cost:** none

**Found by** a tester of the [last defence](../last-defence.md). Of 500 slow pulls, 258 got 429, where 0.6.0 serves all. After 1,500 pulls, their database was still barred 45 s after the last had hung up.

**Cause.** The reading added Netty's count of direct memory to the JDK's, and both count the same buffers. It so passed the mark for renewing a bar, which we had put where no true reading could reach it. Netty keeps buffers that are free, so the reading never fell.

**Fix.** Only the JDK's count is read, since that is what its limit goes by. Network buffers renew no bar. The pieces of a download that wait for their client are now on its tab.
