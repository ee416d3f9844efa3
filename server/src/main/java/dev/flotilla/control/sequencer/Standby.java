package dev.flotilla.control.sequencer;

import static java.util.Comparator.comparingLong;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.catalog.feed.QuorumPoll;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.control.store.CatalogStore.Head;
import dev.flotilla.control.store.StoreQueue;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Quorum;
import dev.flotilla.wire.feed.FeedStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A control node that waits for its turn. It keeps its log up to date from the sites, and they are
 * also its failure detector, so waiting costs the central store one look a minute.
 */
public final class Standby {
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** While there is a sequencer. The sites take a second to miss it in any case. */
  private static final Duration CALM_PERIOD = Duration.ofMillis(400);

  /** How many more polls each node waits than the one before it, so that they seldom collide. */
  private static final int SURVEYS_PER_RANK = 2;

  /** A sequencer that resigns knows at once of the vacancy, and the others only after a second. */
  private static final int RANKS_WHILE_DRAINING = 5;

  /** Between looks at the store, which show a broken way to it before a takeover needs it. */
  private static final Duration STORE_CHECK = Duration.ofMinutes(1);

  private static final Duration STORE_RECHECK = Duration.ofSeconds(1);

  private final NodeContext context;

  private final CatalogLog log;
  private final StoreQueue store;
  private final Consumer<String> onSequencer;
  private final LongConsumer onTurn;

  /** Null while a poll, or the takeover, is under way. */
  private Loop.@Nullable Timer pause;

  private FeedReader reader;
  private boolean reachesEnough;
  private int vacantSurveys;
  private String resigned = "";
  private String sequencer = "";
  private String obstacle = "";
  private String storeTrouble = "it has not reached the central store yet";
  private boolean over;

  /** {@code onTurn} is given an epoch that is above all that are known, and ends the standby. */
  public Standby(
      NodeContext context,
      CatalogLog log,
      StoreQueue store,
      Consumer<String> onSequencer,
      LongConsumer onTurn) {
    this.context = context;

    this.log = log;
    this.reader = new FeedReader(context, log);
    this.store = store;
    this.onSequencer = onSequencer;
    this.onTurn = onTurn;
  }

  public void start() {
    checkStore();
    surveyLater();
  }

  private void surveyLater() {
    long jitterNanos = context.random().nextLong(PERIOD.toNanos() / 4);
    pause =
        context
            .loop()
            .schedule(
                (sequencer.isEmpty() ? PERIOD : CALM_PERIOD).plusNanos(jitterNanos), this::poll);
  }

  /** What would hold a takeover up, or empty. */
  public String unreadiness() {
    if (!obstacle.isEmpty()) {
      return obstacle;
    }
    if (!reachesEnough) {
      return "too few routing replicas are ready";
    }
    if (reader.isFarBehind() || !log.isWhole()) {
      return "it is copying the catalog";
    }
    return storeTrouble;
  }

  /** Waits neither for its rank, nor for the sites to miss a sequencer that has just resigned. */
  public void succeed(String predecessor, FeedStatus ended) {
    if (ended.getPromised() != 0
        && context.topology().isInService(predecessor)
        && context.topology().isInService(context.name())) {
      succeedWithoutSurvey(context.topology().node(predecessor), ended);
    }
    resigned = predecessor;
    vacantSurveys = surveysToWait();
    if (pause != null) {
      pause.cancel();
      poll();
    }
  }

  /**
   * The sites may be far away, so this takes the log from the predecessor, and the next epoch from
   * the store. If the store shows that another node has begun meanwhile, the survey decides.
   */
  private void succeedWithoutSurvey(Node predecessor, FeedStatus ended) {
    // The old reader would first finish what it has asked of the sites.
    reader.close();
    reader = new FeedReader(context, log);
    reader.offerSequencer(predecessor, ended.getPublished());
    Futures.on(
        context.loop(),
        catchUpAndReadHead(),
        head -> {
          if (head.epoch() == ended.getPromised()) {
            takeTurn(head.epoch() + 1);
          }
        },
        _ -> {});
  }

  /** The other node that is the sequencer now, or empty. */
  public String sequencer() {
    return sequencer;
  }

  /** Why this node cannot take a vacant place, or empty. */
  public String obstacle() {
    return obstacle;
  }

  private void poll() {
    pause = null;
    List<Node> replicas = quorums().replicas(context.topology());
    Futures.on(
        context.loop(),
        QuorumPoll.take(context, replicas, /* fence= */ 0, this::isEnough, reader::offer),
        this::consider,
        _ -> surveyLater());
  }

  private boolean isEnough(QuorumPoll poll) {
    return quorums().canFence(poll::counts);
  }

  private Quorums quorums() {
    return log.map().fleet().quorums();
  }

  /** A node that is draining comes after all the active ones. */
  private int surveysToWait() {
    List<Node> active = context.topology().active(Role.CONTROL);
    int rank = active.indexOf(context.self());
    return SURVEYS_PER_RANK * (rank >= 0 ? rank : active.size() + RANKS_WHILE_DRAINING);
  }

  private void consider(QuorumPoll poll) {
    if (over) {
      return;
    }
    sequencer =
        poll.sequencers()
            .filter(node -> !node.equals(context.name()) && !node.equals(resigned))
            .findFirst()
            .orElse("");
    resigned = "";
    if (!sequencer.isEmpty()) {
      onSequencer.accept(sequencer);
    }
    reachesEnough = isEnough(poll);
    if (!sequencer.isEmpty() || !context.topology().isInService(context.name())) {
      vacantSurveys = 0;
      waitBecause("");
    } else if (!reachesEnough) {
      Quorum lacking =
          Collections.min(
              quorums().all(),
              comparingLong(it -> Quorums.count(it, poll::counts) - Quorums.fence(it)));
      waitBecause(
          "%s routing replicas are ready, and %s are needed"
              .formatted(Quorums.count(lacking, poll::counts), Quorums.fence(lacking)));
    } else if (vacantSurveys++ < surveysToWait()) {
      waitBecause("");
    } else {
      Futures.on(
          context.loop(),
          catchUpAndReadHead(),
          head -> takeTurn(Math.max(head.epoch(), poll.highestPromise()) + 1),
          failure -> waitBecause(failure.getMessage()));
    }
  }

  private CompletableFuture<Head> catchUpAndReadHead() {
    return reader
        .drained()
        .thenCompose(_ -> store.call(1, it -> it.read(0)))
        .thenCompose(
            rows -> store.call(1, CatalogStore::head).thenApply(head -> checkOwn(head, rows)));
  }

  private void takeTurn(long epoch) {
    if (!over) {
      over = true;
      reader.close();
      onTurn.accept(epoch);
    }
  }

  /**
   * Given the wrong URL, a sequencer would mix two catalogs, or write one over the other. A store
   * of format 1 does not name its fleet, so only the same first entry shows that it is this one's.
   */
  private Head checkOwn(Head head, List<Entry> firstRows) {
    Entry first = log.entry(1);
    if (firstRows.stream().allMatch(Entry::hasOpening) || firstRows.getFirst().equals(first)) {
      return head;
    }
    if (log.published().getSequence() > 0) {
      throw Code.UNAVAILABLE.because("the central store holds another fleet's catalog");
    }
    if (!head.bound()) {
      throw Code.UNAVAILABLE.because(
          "the central store may hold another fleet's catalog, since it names no fleet and no node"
              + " has a copy of it; if it is this fleet's, insert the row (1, 'ID') into"
              + " flotilla_fleet, with the id from fleet.json");
    }
    return head;
  }

  private void checkStore() {
    if (!over) {
      Futures.on(
          context.loop(),
          store.call(1, CatalogStore::head),
          _ -> onStoreChecked("", STORE_CHECK),
          failure -> onStoreChecked(failure.getMessage(), STORE_RECHECK));
    }
  }

  private void onStoreChecked(String trouble, Duration wait) {
    storeTrouble = trouble;
    context.loop().schedule(wait, this::checkStore);
  }

  private void waitBecause(String reason) {
    obstacle = reason;
    surveyLater();
  }
}
