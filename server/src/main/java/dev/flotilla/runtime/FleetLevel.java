package dev.flotilla.runtime;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fleet's level, as far as this node knows it. It never falls. The node may use the formats of
 * this level and of no later one: its folder is marked with the level by then, and each peer hears
 * of the level before anything that is sent afterward.
 */
public final class FleetLevel {
  private static final Logger LOG = LoggerFactory.getLogger(FleetLevel.class);

  private final Release release;
  private final IntConsumer markFolder;
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile int level;

  /** {@code markFolder} returns once the mark is durable. */
  public FleetLevel(Release release, int marked, IntConsumer markFolder) {
    this.release = release;
    this.level = marked;
    this.markFolder = markFolder;
  }

  /** For a node that has no folder. */
  public static FleetLevel inMemory(Release release) {
    return new FleetLevel(release, release.oldestLevel(), _ -> {});
  }

  /** The release that this node runs. */
  public Release release() {
    return release;
  }

  /** For any thread. */
  public int get() {
    return level;
  }

  /** Takes a level that the fleet has been finalized at. Call it on the loop. */
  public void raise(int finalized) {
    if (finalized > level) {
      checkState(
          release.runs(finalized), "the fleet is at level %s, and this is %s", finalized, release);
      markFolder.accept(finalized);
      level = finalized;
      LOG.info("The fleet is now at level {}", finalized);
      listeners.forEach(Runnable::run);
    }
  }

  /** Listeners run inside {@link #raise}, in the order in which they were added. */
  public void onRaised(Runnable listener) {
    listeners.add(listener);
  }
}
