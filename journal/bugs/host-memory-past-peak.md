# An overloaded host came close to its memory

- **Promise:** a host stays within its memory under overload
- **State:** open
- **Test:** none
- **Cost:** none

**Found by** a [measurement](../cheap-misses.md): past the peak of the full load, a host's resident memory was 3,970 MiB of 4,096. No host was seen to run out.

**The cause is not known,** and no fix has been tried. The next step is to repeat that load under a real limit on memory.
