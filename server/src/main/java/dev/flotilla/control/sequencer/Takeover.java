package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.catalog.feed.QuorumPoll;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.control.store.CatalogStore.Head;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.feed.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The start of an epoch. It fences the store and the sites, and leaves the best of their logs both
 * on this node and in the store.
 *
 * <table>
 *   <caption>What the store may turn out to hold</caption>
 *   <tr><td>the best log                    <td>its last entries are read
 *   <tr><td>a prefix of it, or nothing      <td>the rest is written
 *   <tr><td>entries that a later epoch lost <td>it is cleared, and all is written
 *   <tr><td>less than has been trimmed      <td>the same
 * </table>
 *
 * <p>Either log can name voters that this node did not know of. It then fences those too, and reads
 * again.
 */
public final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
  private static final Duration KEEP_ALIVE_PERIOD = Duration.ofMillis(250);

  private final Epoch epoch;
  private final CatalogLog log;
  private final Set<Node> asked = new LinkedHashSet<>();
  private final Map<String, FeedStatus> answers = new LinkedHashMap<>();
  private final Consumer<Horizon> onReady;

  /** New voters may need an answer that is still on its way from an earlier poll. */
  private final List<CompletableFuture<QuorumPoll>> polls = new ArrayList<>();

  private CompletableFuture<Void> fenced = new CompletableFuture<>();
  private FeedReader reader;

  /** The answers whose best log has been read. */
  private QuorumPoll basis = new QuorumPoll(Map.of());

  private boolean ready;

  /** {@code onReady} is given the store's horizon. */
  public Takeover(Epoch epoch, Consumer<Horizon> onReady) {
    this.epoch = epoch;
    this.log = epoch.log;

    this.reader = new FeedReader(epoch.context, log);
    this.onReady = onReady;
  }

  /** The store comes first, so that a node that cannot reach it disturbs nobody. */
  public void start() {
    epoch.onEnd(_ -> reader.close());
    epoch.after(epoch.store.call(2, store -> store.claim(epoch.number)), _ -> fenceSites());
  }

  private void fenceSites() {
    Topology topology = epoch.context.topology();
    reader = new FeedReader(epoch.context, log);
    answers.forEach((name, status) -> reader.offer(topology.node(name), status));
    List<Node> fresh = quorums().voters(topology).stream().filter(asked::add).toList();
    polls.add(QuorumPoll.take(epoch.context, fresh, epoch.number, _ -> false, this::onAnswer));
    fenced = new CompletableFuture<>();
    noteIfFenced();
    epoch.after(
        CompletableFuture.anyOf(fenced, Futures.all(polls)),
        _ -> {
          if (!isFenced(answers)) {
            epoch.end(Code.UNAVAILABLE.because("too few routing replicas promised this epoch"));
            return;
          }
          if (basis.statuses().isEmpty()) {
            keepAlive();
          }
          basis = new QuorumPoll(new LinkedHashMap<>(answers));
          epoch.after(reader.drained(), _ -> readHead(basis.best()));
        });
  }

  private void onAnswer(Node replica, FeedStatus status) {
    answers.put(replica.name(), status);
    reader.offer(replica, status);
    noteIfFenced();
  }

  private void noteIfFenced() {
    if (isFenced(answers)) {
      fenced.complete(null);
    }
  }

  private boolean isFenced(Map<String, FeedStatus> statuses) {
    return quorums()
        .canFence(replica -> {
          FeedStatus status = statuses.get(replica);
          return status != null && status.getFenced() && status.getCounts();
        });
  }

  private Quorums quorums() {
    return log.map().fleet().quorums();
  }

  /** Copying a large catalog takes minutes, and a standby must not take that for death. */
  private void keepAlive() {
    if (!ready) {
      epoch.trimmer.hold();
      Append alive =
          Append.newBuilder().setEpoch(epoch.number).setNow(epoch.orderClock.now()).build();
      for (Node replica : asked) {
        epoch.context.network().call(replica.name(), FeedCalls.APPEND, alive, KEEP_ALIVE_PERIOD);
      }
      epoch.after(KEEP_ALIVE_PERIOD, this::keepAlive);
    }
  }

  private void readHead(Position bestAtSites) {
    reader.close();
    // If the sites have nothing, a copy that was cut short goes on from the store.
    boolean cutShort = !log.isWhole() && !bestAtSites.equals(CatalogPositions.START);
    if (cutShort || CatalogPositions.isAfter(bestAtSites, log.last())) {
      epoch.end(Code.UNAVAILABLE.because("the best log at the sites could not be read"));
    } else if (isFenced(basis.statuses())) {
      epoch.after(epoch.store.call(1, CatalogStore::head), this::reconcile);
    } else {
      fenceSites();
    }
  }

  private void reconcile(Head head) {
    Position stored = head.last();
    if (head.epoch() != epoch.number || log.last().getEpoch() >= epoch.number) {
      epoch.end(Code.NOT_LEADER.because("a later sequencer has begun"));
    } else if (CatalogPositions.isAfter(stored, log.last())
        && CatalogPositions.isPast(head.horizon(), stored.getSequence())) {
      log.dropTail();
      if (log.pruned().isPresent()
          || !CatalogPositions.canContinue(
              log.published().getSequence(), log.horizon(), head.horizon())) {
        LOG.warn("Copying the whole catalog from the central store");
        log.restart(head.horizon());
      }
      readStore(head);
    } else if (!log.isWhole()) {
      epoch.end(Code.UNAVAILABLE.because("no whole copy of the catalog is within reach"));
    } else if (stored.equals(log.last())) {
      finish(head.horizon());
    } else if (log.holds(stored)
        && CatalogPositions.canContinue(stored.getSequence(), head.horizon(), log.horizon())) {
      LOG.warn("The central store ends at entry {}, behind the sites", stored.getSequence());
      refill(stored.getSequence(), head.horizon());
    } else {
      LOG.warn("The central store is too old to continue, and is being written anew");
      Horizon horizon = log.horizon();
      epoch.after(
          epoch.store.call(4, store -> store.clear(epoch.number, horizon)),
          _ -> refill(0, horizon));
    }
  }

  private void readStore(Head head) {
    Position previous = log.last();
    if (previous.equals(head.last())) {
      finish(head.horizon());
      return;
    }
    epoch.after(
        epoch.store.call(1, store -> store.read(previous.getSequence())),
        entries -> {
          if (!entries.isEmpty()
              && hasNoGap(previous, entries)
              && log.accept(previous, entries, knownPublished(entries))) {
            readStore(head);
          } else {
            epoch.end(Code.UNAVAILABLE.because("the central store lacks entries that it once had"));
          }
        });
  }

  private boolean hasNoGap(Position previous, List<Entry> entries) {
    long trimmed = log.horizon().getTrimmed();
    long expected = entries.getLast().getSequence() - Math.max(previous.getSequence(), trimmed);
    return entries.stream().filter(entry -> entry.getSequence() > trimmed).count() >= expected;
  }

  /** Publishing as it goes keeps the tail, which is on the heap, short during a long read. */
  private long knownPublished(List<Entry> entries) {
    long trimmed = log.horizon().getTrimmed();
    return entries.stream()
        .mapToLong(it -> Math.max(it.getCheckpoint().getPublished(), it.getVoters().getPublished()))
        // Only a later checkpoint, itself published, lets an entry be trimmed.
        .reduce(trimmed == 0 ? 0 : trimmed + 1, Math::max);
  }

  private void refill(long after, Horizon horizon) {
    List<Entry> batch =
        CatalogStore.oneOperation(log.entries(after, Long.MAX_VALUE, CatalogStore.MAX_ROWS));
    if (batch.isEmpty()) {
      finish(horizon);
    } else {
      epoch.after(
          epoch.store.call(1, store -> store.append(epoch.number, after, batch)),
          _ -> refill(batch.getLast().getSequence(), horizon));
    }
  }

  private void finish(Horizon storeHorizon) {
    if (isFenced(basis.statuses())) {
      ready = true;
      onReady.accept(storeHorizon);
    } else {
      fenceSites();
    }
  }
}
