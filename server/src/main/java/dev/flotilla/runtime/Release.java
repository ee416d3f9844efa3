package dev.flotilla.runtime;

import static java.util.Objects.requireNonNullElse;

/**
 * A build of Flotilla, and the levels at which it can run. A level fixes everything that one node
 * writes and another may read. {@code docs/internals/levels.md} says how to add one.
 *
 * @param oldestLevel the newest level of the release before, with which this one can share a fleet
 */
public record Release(String name, int oldestLevel, int newestLevel) {
  /**
   * The level of release 0.4.0. Older data has no level, and counts as this one once it is opened.
   */
  public static final int FIRST_LEVEL = 4;

  private static final int OLDEST_LEVEL = 6;
  private static final int NEWEST_LEVEL = 7;

  public static final Release THIS =
      new Release(
          requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "dev"),
          OLDEST_LEVEL,
          NEWEST_LEVEL);

  public boolean runs(int level) {
    return oldestLevel <= level && level <= newestLevel;
  }

  @Override
  public String toString() {
    return oldestLevel == newestLevel
        ? "release %s, which runs only level %s".formatted(name, newestLevel)
        : "release %s, which runs levels %s to %s".formatted(name, oldestLevel, newestLevel);
  }
}
