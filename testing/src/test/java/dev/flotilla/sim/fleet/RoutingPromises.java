package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.Check.DURABLE_PROMISES;

import dev.flotilla.sim.World;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Promise;
import java.time.Duration;

/**
 * Stops a run when a routing replica promises an epoch that its disk lacks. A caller could tell
 * only after a power cut at that moment, with two sequencers at work.
 */
final class RoutingPromises {
  private static final byte[] PROMISE = new Key().tag('P').bytes();

  private RoutingPromises() {}

  static void watch(World world) {
    world
        .network()
        .observe(message -> {
          if (message.body() instanceof FeedStatus status && status.getFenced()) {
            View disk = world.machine(message.from()).disk().synced();
            Promise stored = Records.get(disk, Space.ROUTING, PROMISE, Promise.parser());
            if (stored == null || stored.getEpoch() < status.getPromised()) {
              // An answer leaves from a future's callback, which would swallow the violation.
              world.after(
                  Duration.ZERO,
                  () ->
                      DURABLE_PROMISES.require(
                          false,
                          "%s promised epoch %s before it was on disk",
                          message.from(),
                          status.getPromised()));
            }
          }
        });
  }
}
