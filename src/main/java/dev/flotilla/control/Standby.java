package dev.flotilla.control;

import dev.flotilla.catalog.Callbacks;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.FeedReader;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.Survey;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Standing;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A control node that waits for its turn. It keeps its log up to date from the sites, and they are
 * also its failure detector, so waiting costs the central store nothing.
 */
final class Standby {
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** How many more surveys each node waits than the one before it, so that they seldom collide. */
  private static final int SURVEYS_PER_RANK = 2;

  private final NodeContext context;
  private final List<Node> replicas;
  private final Quorums quorums;
  private final CatalogLog log;
  private final FeedReader reader;
  private final StoreQueue store;
  private final LongConsumer onTurn;
  private final int surveysToWait;
  private int vacantSurveys;
  private String sequencer = "";
  private String obstacle = "";

  /** {@code onTurn} is given an epoch that is above all that are known, and ends the standby. */
  Standby(NodeContext context, CatalogLog log, StoreQueue store, LongConsumer onTurn) {
    this.context = context;
    this.replicas = context.topology().with(Role.ROUTING);
    this.quorums = Quorums.of(context.topology());
    this.log = log;
    this.reader = new FeedReader(context, log);
    this.store = store;
    this.onTurn = onTurn;
    this.surveysToWait =
        SURVEYS_PER_RANK * context.topology().with(Role.CONTROL).indexOf(context.self());
  }

  void start() {
    long jitterNanos = context.random().nextLong(PERIOD.toNanos() / 4);
    context.loop().schedule(PERIOD.plusNanos(jitterNanos), this::survey);
  }

  /** The other node that is the sequencer now, or empty. */
  String sequencer() {
    return sequencer;
  }

  /** Why this node cannot take a vacant place, or empty. */
  String obstacle() {
    return obstacle;
  }

  private void survey() {
    Callbacks.on(
        context.loop(),
        Survey.take(context, replicas, /* fence= */ 0, this::isEnough, reader::offer),
        this::consider,
        _ -> start());
  }

  private boolean isEnough(Survey survey) {
    return survey.count(Standing::getCounts) >= quorums.fence();
  }

  private void consider(Survey survey) {
    sequencer =
        survey.standings().stream()
            .map(Standing::getSequencer)
            .filter(node -> !node.isEmpty() && !node.equals(context.name()))
            .findFirst()
            .orElse("");
    if (!sequencer.isEmpty()) {
      vacantSurveys = 0;
      waitBecause("");
    } else if (!isEnough(survey)) {
      waitBecause(
          "%d routing replicas are ready, and %d are needed"
              .formatted(survey.count(Standing::getCounts), quorums.fence()));
    } else if (vacantSurveys++ < surveysToWait) {
      waitBecause("");
    } else {
      Callbacks.on(
          context.loop(),
          reader
              .drained()
              .thenCompose(_ -> store.call(1, it -> it.read(0)))
              .thenAccept(this::checkSameCatalog)
              .thenCompose(_ -> store.call(1, CatalogStore::head)),
          head -> {
            reader.close();
            onTurn.accept(Math.max(head.epoch(), survey.highestPromise()) + 1);
          },
          failure -> waitBecause(failure.getMessage()));
    }
  }

  /** Given the wrong URL, a sequencer would mix two catalogs, or write one over the other. */
  private void checkSameCatalog(List<Entry> firstRows) {
    Entry first = log.published().getSequence() == 0 ? null : log.entry(1);
    if (first != null
        && firstRows.stream().anyMatch(row -> !row.hasOpening())
        && !first.equals(firstRows.getFirst())) {
      throw Code.UNAVAILABLE.because("the central store holds another fleet's catalog");
    }
  }

  private void waitBecause(String reason) {
    obstacle = reason;
    start();
  }
}
