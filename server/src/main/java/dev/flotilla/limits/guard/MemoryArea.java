package dev.flotilla.limits.guard;

/** The kinds of memory that tenants can fill, each with its marks in percent of its ceiling. */
public enum MemoryArea {
  /**
   * The old generation, whose reading includes garbage until it is collected. G1 starts to mark it
   * at 52%, and is short of room to copy to from 80%.
   */
  HEAP(70, 55, 80),

  /** All that SQLite has allocated. The ceiling is the sum of its pools, which may be full. */
  SQLITE(100, 100, 125),

  /** The network's buffers. Netty keeps those that are free, so no bar waits for them to fall. */
  DIRECT(70, 70, 85);

  /** A reading above this is looked into. */
  final int alarmPercent;

  /** With this much in use, and not garbage, the area is short. */
  final int shortPercent;

  /** With this much, there may be no time for another round. */
  final int criticalPercent;

  MemoryArea(int alarmPercent, int shortPercent, int criticalPercent) {
    this.alarmPercent = alarmPercent;
    this.shortPercent = shortPercent;
    this.criticalPercent = criticalPercent;
  }
}
