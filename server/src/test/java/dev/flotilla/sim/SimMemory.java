package dev.flotilla.sim;

import dev.flotilla.limits.guard.MemoryArea;
import dev.flotilla.limits.guard.MemoryProbe;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** A process's memory, of which nothing is used until a test says so. */
public final class SimMemory implements MemoryProbe {
  /** Of each area. */
  public static final long CEILING_BYTES = 1L << 30;

  private final Map<MemoryArea, Long> liveBytes = new EnumMap<>(MemoryArea.class);
  private LongSupplier bytesPerReading = () -> 0;
  private long allocatedBytes;
  private long garbageBytes;
  private int collections;

  /** Whatever is running allocates this much, and keeps it. */
  public void allocate(long bytes) {
    churn(bytes);
    grow(MemoryArea.HEAP, bytes);
  }

  /** Whatever is running allocates this much, which dies young. */
  public void churn(long bytes) {
    allocatedBytes += bytes;
  }

  /** From now on, all work allocates this much between two readings of its thread's counter. */
  public void churnAlways(LongSupplier bytes) {
    bytesPerReading = bytes;
  }

  /** What was kept becomes garbage, which stays until a collection. */
  public void release(long bytes) {
    grow(MemoryArea.HEAP, -bytes);
    garbageBytes += bytes;
  }

  /** Grows an area on nobody's behalf, or shrinks it. */
  public void grow(MemoryArea area, long bytes) {
    liveBytes.merge(area, bytes, Long::sum);
  }

  public long liveBytes(MemoryArea area) {
    return liveBytes.getOrDefault(area, 0L);
  }

  public int collections() {
    return collections;
  }

  @Override
  public long allocatedBytes() {
    churn(bytesPerReading.getAsLong());
    return allocatedBytes;
  }

  @Override
  public long allocatedBytes(Thread thread) {
    return allocatedBytes();
  }

  @Override
  public long usedBytes(MemoryArea area) {
    return liveBytes(area) + (area == MemoryArea.HEAP ? garbageBytes : 0);
  }

  @Override
  public long ceilingBytes(MemoryArea area) {
    return CEILING_BYTES;
  }

  @Override
  public void collect() {
    collections++;
    garbageBytes = 0;
  }
}
