package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Sample;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads the central store slowly from end to end, checks it against the sequencer's log, and sends
 * each stretch on which the two agree to the routing replicas. So the store's cost does not depend
 * on the number of replicas, and no single bad copy can spread.
 */
public final class StoreScrubber {
  private static final Duration PAUSE_BETWEEN_PASSES = Duration.ofMinutes(1);

  /** A pass over 12 million databases then takes 17 hours. */
  private static final long LEAST_PAUSE_MILLIS = 500;

  private static final long LONGEST_PAUSE_MILLIS = 5_000;

  /** A smaller catalog is spread over this long, as far as the longest pause allows. */
  private static final Duration PASS = Duration.ofHours(1);

  private final Epoch epoch;
  private final CatalogLog log;
  private String problem = "";
  private boolean passIsClean;

  public StoreScrubber(Epoch epoch) {
    this.epoch = epoch;
    this.log = epoch.log;
  }

  public void start() {
    passIsClean = true;
    epoch.after(PAUSE_BETWEEN_PASSES, () -> read(0));
  }

  public void describe(NodeStatus.Builder status) {
    if (!problem.isEmpty()) {
      status.addStuck(
          problem
              + "; drop flotilla_head and flotilla_feed, and it is written anew from the sites");
    }
  }

  private void read(long after) {
    epoch.after(
        epoch.store.call(1, store -> store.read(after)),
        rows -> check(after, rows),
        failure -> {
          note(failure.getMessage());
          start();
        });
  }

  private void check(long after, List<Entry> rows) {
    long published = log.published().getSequence();
    long end = rows.isEmpty() ? after : Math.min(published, rows.getLast().getSequence());
    if (end <= after) {
      problem = passIsClean ? "" : problem;
      start();
      return;
    }
    List<Entry> own = log.entries(after, end, CatalogStore.MAX_ROWS);
    long through = own.size() == CatalogStore.MAX_ROWS ? own.getLast().getSequence() : end;
    List<Entry> stored = rows.stream().filter(row -> row.getSequence() <= through).toList();
    List<Entry> current = own.stream().filter(log.map()::isCurrent).toList();
    if (stored.containsAll(current)) {
      Sample.Builder sample =
          Sample.newBuilder().setAfter(after).setThrough(through).setAsOf(published);
      Stream.concat(own.stream(), stored.stream())
          .map(Entry::getSequence)
          .distinct()
          .forEach(sample::addPresent);
      send(sample.addAllCurrent(current).build());
    } else {
      note("the central store has lost or changed an entry between " + after + " and " + through);
    }
    epoch.after(pauseBetweenPages(), () -> read(through));
  }

  private Duration pauseBetweenPages() {
    long pages = 1 + log.tallies().databases() / CatalogStore.MAX_ROWS;
    return Duration.ofMillis(
        Math.clamp(PASS.toMillis() / pages, LEAST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS));
  }

  private void send(Sample sample) {
    for (Node replica : epoch.context.topology().with(Role.ROUTING)) {
      epoch.context.network().send(replica.name(), FeedCalls.SCRUB, sample);
    }
  }

  private void note(String found) {
    passIsClean = false;
    problem = found;
  }
}
