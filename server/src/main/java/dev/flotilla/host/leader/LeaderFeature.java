package dev.flotilla.host.leader;

import dev.flotilla.host.state.ShardState;
import dev.flotilla.runtime.Failure;

/**
 * A part of a shard's leader, which lives for one term on the loop. It hears of each change as the
 * shard applies it. A feature that takes calls registers them in a static {@code serve}, with
 * {@link LocalLeaders}.
 */
public interface LeaderFeature extends ShardState.LeaderListener {
  /** Called once a second. */
  default void tick() {}

  /** The term has ended, and its objects have stopped. */
  default void stop(Failure cause) {}
}
