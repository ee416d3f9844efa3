package dev.flotilla.limits.guard;

/** Measures a process's memory. Thread-safe. */
public interface MemoryProbe {
  /** All that the calling thread has ever allocated on the heap. Every query asks for it. */
  long allocatedBytes();

  /** The same, of any thread that is alive. */
  long allocatedBytes(Thread thread);

  long usedBytes(MemoryArea area);

  long ceilingBytes(MemoryArea area);

  /** Frees all of the heap's garbage. It stops every thread, for up to seconds. */
  void collect();
}
