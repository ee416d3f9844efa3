package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.Drift;
import dev.flotilla.wire.shard.ListObjects;
import dev.flotilla.wire.shard.ObjectPage;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Drills down into shards whose digests differ from the catalog's, one at a time. It only finds
 * drift. The sequencer mends it through the feed, where a repair cannot cross with a delete.
 */
final class Inspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_FINDINGS = 100;

  /**
   * This pause limits the rate, and lets this replica catch up with a shard that is a moment ahead.
   */
  private static final Duration PAGE_PAUSE = Duration.ofMillis(150);

  /** How long a shard is left alone after drift that can be mended, and after any other outcome. */
  private static final Duration MENDING_PAUSE = Duration.ofSeconds(3);

  private static final Duration LONG_PAUSE = Duration.ofSeconds(30);

  /** Three heartbeats. After that, the shard's leader is taken to report to another replica. */
  private static final Duration LAPSE = Duration.ofSeconds(6);

  private record Report(String finding, long untilNanos, long confirmedNanos) {}

  private final NodeContext context;
  private final CatalogLog log;
  private final Map<Integer, Report> reports = new TreeMap<>();
  private boolean busy;

  Inspector(NodeContext context, CatalogLog log) {
    this.context = context;
    this.log = log;
  }

  void onMatch(int shard) {
    reports.remove(shard);
  }

  void onMismatch(int shard, String leader) {
    Report last = reports.get(shard);
    long now = context.loop().nanoTime();
    if (last != null) {
      reports.put(shard, new Report(last.finding(), last.untilNanos(), now));
    }
    if (!busy && (last == null || now - last.untilNanos() >= 0)) {
      busy = true;
      fetch(new Comparison(log, shard), leader);
    }
  }

  /** A report stands only while heartbeats confirm that the digests differ. */
  void describe(NodeStatus.Builder status) {
    long now = context.loop().nanoTime();
    reports.values().removeIf(report -> now - report.confirmedNanos() > LAPSE.toNanos());
    reports.forEach((shard, report) -> status.addStuck("shard " + shard + " " + report.finding()));
  }

  private void fetch(Comparison comparison, String leader) {
    ListObjects list =
        ListObjects.newBuilder().setShard(comparison.shard()).setAfter(comparison.after()).build();
    Futures.on(
        context.loop(),
        context.network().call(leader, ShardCalls.LIST_OBJECTS, list, TIMEOUT),
        page -> context.loop().schedule(PAGE_PAUSE, () -> onPage(comparison, leader, page)),
        _ -> busy = false);
  }

  private void onPage(Comparison comparison, String leader, ObjectPage page) {
    if (!log.isWhole() || log.tallies().last(comparison.shard()) < page.getCursor()) {
      busy = false;
    } else if (comparison.compare(page) && findings(comparison.drift()) < MAX_FINDINGS) {
      fetch(comparison, leader);
    } else {
      busy = false;
      conclude(comparison.shard(), comparison.drift(), comparison.unknown());
    }
  }

  private void conclude(int shard, Drift drift, List<Route> unknown) {
    if (findings(drift) > 0) {
      for (Node control : context.topology().with(Role.CONTROL)) {
        context.network().call(control.name(), ControlCalls.REPAIR, drift, TIMEOUT);
      }
      report(
          shard,
          "lacks %s objects and has missed %s deletes, which the sequencer has been asked to mend"
              .formatted(drift.getMissingCount(), drift.getMissedDeletesCount()),
          MENDING_PAUSE);
    } else if (!unknown.isEmpty()) {
      report(
          shard,
          "holds %s objects that the catalog does not know, such as %s; they are kept"
              .formatted(unknown.size(), unknown.getFirst().getId()),
          LONG_PAUSE);
    } else {
      report(shard, "has the catalog's objects, but not its digest", LONG_PAUSE);
    }
  }

  private void report(int shard, String finding, Duration pause) {
    long now = context.loop().nanoTime();
    reports.put(shard, new Report(finding, now + pause.toNanos(), now));
  }

  private static int findings(Drift drift) {
    return drift.getMissingCount() + drift.getMissedDeletesCount();
  }
}
