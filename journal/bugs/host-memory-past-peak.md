# An overloaded host came close to its memory

- **Promise:** a host stays within its memory under overload
- **State:** fixed
- **Test:** `e2e/src/overload.alone.ts` checks the one arena, and the peak under a short overload. `bin/load full 20000 memory` measures the whole
- **Cost:** none

**Found by** a [measurement](../cheap-misses.md): past the peak of the full load, a host's resident memory was 3,970 MiB of 4,096. No host was seen to run out.

**Cause.** The C library kept a copy of RocksDB's cache in each worker's arena. [One arena](../allocator.md#one-arena) mended that in b7cb8c9f, and the list of bugs had missed it.

Three hosts with 300 full databases were offered 20,000 queries a second for two minutes, which kept queries waiting for 12 to 23 s. No host's resident memory passed 2,806 MiB. That was one run, with no real limit on memory, and the first had 1,000 databases.
