package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.DURABLE_PROMISES;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Quorum;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Promise;
import dev.flotilla.wire.feed.Stretch;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Watches the catalog's feed for two breaches that a caller could tell only after further faults at
 * that very moment: a promise that is not on disk, and a change of voters that the old ones lack.
 * It also checks that new voters can do without whole regions.
 */
public final class RoutingPromises {
  private static final byte[] PROMISE = new Key().tag('P').bytes();

  private final World world;
  private final Set<Entry> unpublishedChanges = new LinkedHashSet<>();

  /** By replica, the last entry that it has ever said it holds. */
  private final Map<String, Long> held = new HashMap<>();

  private RoutingPromises(World world) {
    this.world = world;
  }

  public static void watch(World world) {
    world.network().observe(new RoutingPromises(world)::onMessage);
  }

  private void onMessage(Message message) {
    switch (message.body()) {
      case FeedStatus status -> onStatus(message.from(), status);
      case Appended appended -> onStatus(message.from(), appended.getStatus());
      case Append append -> onAppend(append);
      default -> {}
    }
  }

  private void onStatus(String replica, FeedStatus status) {
    held.merge(replica, status.getLast().getSequence(), Math::max);
    if (status.getFenced()) {
      View disk = world.machine(replica).disk().synced();
      Promise stored = Records.get(disk, Space.ROUTING, PROMISE, Promise.parser());
      require(
          stored != null && stored.getEpoch() >= status.getPromised(),
          "%s promised epoch %s before it was on disk",
          replica,
          status.getPromised());
    }
  }

  private void onAppend(Append append) {
    for (Entry entry : Records.parse(Stretch.parser(), append.getStretch()).getEntriesList()) {
      if (entry.getVoters().hasPrevious()) {
        unpublishedChanges.add(entry);
      }
    }
    // A later epoch may have put another entry in its place.
    for (Entry change : unpublishedChanges.stream().toList()) {
      if (change.getEpoch() == append.getEpoch() && change.getSequence() <= append.getPublished()) {
        unpublishedChanges.remove(change);
        onPublished(change);
      }
    }
  }

  private void onPublished(Entry change) {
    Quorum old = change.getVoters().getPrevious();
    long holders =
        old.getVotersList().stream()
            .filter(voter -> held.getOrDefault(voter, 0L) >= change.getSequence())
            .count();
    require(
        holders >= old.getWrite(),
        "entry %s changes the voters, and is published with %s of %s",
        change.getSequence(),
        holders,
        old.getVotersList());
    if (!change.getVoters().getCurrent().equals(old)) {
      checkRegions(change.getVoters().getCurrent());
    }
  }

  private void checkRegions(Quorum quorum) {
    Map<String, Long> votes =
        quorum.getVotersList().stream()
            .collect(groupingBy(voter -> world.machine(voter).node().region(), counting()));
    long away =
        votes.values().stream()
            .sorted(Comparator.reverseOrder())
            .limit(Math.min(2, (votes.size() - 1) / 2))
            .reduce(0L, Long::sum);
    Check.OUTLASTS_REGIONS.require(
        away < quorum.getWrite() && quorum.getWrite() <= quorum.getVotersCount() - away,
        "the regions have the votes %s, and publishing takes %s",
        votes,
        quorum.getWrite());
  }

  /** Many messages leave from a future's callback, which would swallow the violation. */
  private void require(boolean holds, String details, Object... arguments) {
    if (!holds) {
      world.after(Duration.ZERO, () -> DURABLE_PROMISES.require(false, details, arguments));
    }
  }
}
