package dev.flotilla.raft.log;

import dev.flotilla.raft.core.Recovering;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latest life that a replica knows of each member, itself included. A member begins a higher
 * life whenever it {@linkplain Recovering recovers}, and every other voter stores that before it
 * answers. Each change of members carries the leader's lives, for those who were not asked. So
 * every voter can tell a disk that the member has left behind, even if the disk's machine still
 * vouches for it.
 */
public final class Lives {
  /** A life is a count, above random bits that keep two copies of one disk apart. */
  private static final int COUNT_SHIFT = 32;

  private final Map<String, Long> latest;
  private boolean unsaved;
  private int changes;

  Lives(Map<String, Long> stored) {
    this.latest = new TreeMap<>(stored);
  }

  public static long after(long life, long random) {
    return ((life >>> COUNT_SHIFT) + 1) << COUNT_SHIFT | random >>> COUNT_SHIFT;
  }

  public long of(String node) {
    return latest.getOrDefault(node, 0L);
  }

  public void note(String node, long life) {
    if (life > of(node)) {
      latest.put(node, life);
      unsaved = true;
      changes++;
    }
  }

  public void noteAllBut(String self, Map<String, Long> known) {
    known.forEach((node, life) -> {
      if (!node.equals(self)) {
        note(node, life);
      }
    });
  }

  /** The count rises whenever a later life is noted. */
  public int changes() {
    return changes;
  }

  public Map<String, Long> all() {
    return Collections.unmodifiableMap(latest);
  }

  boolean isUnsaved() {
    return unsaved;
  }

  /** The caller stores them. */
  Map<String, Long> save() {
    unsaved = false;
    return all();
  }
}
