package dev.flotilla.control.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.routing.ShardFeeds;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.PendingOverride;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.Overridden;
import dev.flotilla.wire.control.OverrideShard;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard that can elect no leader a new era, in which it goes on from the best copy in
 * reach.
 *
 * <ol>
 *   <li><b>Survey</b> the copies. This changes nothing, and only here can an order be called off.
 *   <li><b>Publish</b> the era in the shard's placement, along with the loss that is accepted.
 *   <li><b>Fence</b> a majority, so that the old era commits nothing more.
 *   <li><b>Appoint</b> the best fenced copy. It alone has an entry of the era, so it alone can win.
 *   <li><b>Close</b> the override in the placement.
 * </ol>
 *
 * <p>If no member has a copy, a {@link Refounding} takes the place of steps 3 and 4. An override
 * that stays open, because a member or the sequencer has failed, starts over in a later era.
 *
 * <p>An operator orders an override. The sequencer also begins one by itself, to <i>heal</i> a
 * shard that has lost one of its two voters, if {@link NoLoss} proves that this loses nothing. With
 * that proof an operator's order is carried out as a healing too, so that the shard need take no
 * database for lost.
 *
 * <p>An override that names its heir in step 2 then needs no sequencer: see {@link Inheritance}.
 * Without that, a data shard serves nothing before step 5.
 */
public final class Overrides {
  private static final Logger LOG = LoggerFactory.getLogger(Overrides.class);

  /** An attempt gets this long to elect a leader. It doubles with each one, for slow disks. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(3);

  private static final Duration MAX_PATIENCE = Duration.ofSeconds(48);
  private static final Duration CLOSING_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PUBLISHING_PAUSE = Duration.ofMillis(50);

  /** This sequencer's attempts at one shard's open override. */
  private static final class Attempts {
    int running;
    long dueNanos;
    Duration patience = FIRST_PATIENCE;

    /** Why the last one came to nothing, or empty. */
    String obstacle = "";
  }

  private record Survey(Copies copies, boolean provesNoLoss, boolean showsNoLoss) {
    /**
     * An operator's consent to a loss is used only where there is no proof that nothing is lost.
     */
    PendingOverride termsFor(PendingOverride accepted) {
      return accepted.getCountedOnCount() == 0
          ? accepted
          : accepted.toBuilder().setHeals(provesNoLoss).build();
    }

    /** That consent does not cover what an earlier attempt's era has confirmed since. */
    PendingOverride termsToResume(PendingOverride accepted) {
      return accepted.getHeals() && copies.mayHaveServedAfter(Shards.ledEra(copies.placement()))
          ? accepted
          : termsFor(accepted);
    }
  }

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final HostReports hostReports;
  private final Relocations relocations;
  private final IntFunction<Stamp> observedCommits;
  private final IntConsumer onFoundedEmpty;
  private final OverrideSteps steps;
  private final Refounding refounding;
  private final Map<Integer, Attempts> open = new TreeMap<>();

  /** By shard, since when its two voters could have elected a leader. */
  private final Map<Integer, Long> idleSinceNanos = new TreeMap<>();

  Overrides(
      Epoch epoch,
      Sequencer sequencer,
      HostReports hostReports,
      Relocations relocations,
      IntFunction<Stamp> observedCommits,
      IntConsumer onFoundedEmpty) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.hostReports = hostReports;
    this.relocations = relocations;
    this.observedCommits = observedCommits;
    this.onFoundedEmpty = onFoundedEmpty;
    this.steps = new OverrideSteps(epoch.context);
    this.refounding = new Refounding(epoch);
  }

  /** Takes an operator's order. */
  public CompletableFuture<Overridden> order(OverrideShard order, Validity validity) {
    validity.check();
    return epoch
        .inOffice(survey(placement(order.getShard())))
        .thenCompose(found -> {
          Copies copies = found.copies();
          if (!relocations.isLatest(copies.placement())) {
            return epoch
                .inOffice(Futures.delay(epoch.context.loop(), PUBLISHING_PAUSE))
                .thenCompose(_ -> order(order, validity));
          }
          validity.check();
          Overridden.Builder answer =
              Overridden.newBuilder().addAllMembers(copies.byNode().keySet());
          return decide(order, found).thenApply(it -> answer.setEra(it.getEra()).build());
        });
  }

  /**
   * What a shard that may have lost entries needs to know of the catalog. A new era's leader asks
   * before it serves, so the catalog knows of every era in which a write has been acknowledged.
   */
  public CompletableFuture<ShardFeed> feed(FeedQuery query) {
    int shard = query.getShard();
    CompletableFuture<Void> closed =
        close(shard, query.getEra()).thenCompose(_ -> sequencer.confirmLeadership());
    // Neither step ends if the epoch does, and the caller must then ask the next sequencer.
    return Futures.within(
            epoch.context.loop(),
            CLOSING_TIMEOUT,
            closed,
            () -> Code.UNAVAILABLE.because("the sequencer was not confirmed in time"))
        .thenCompose(_ -> {
          Placement now = placement(shard);
          if (query.getEra() != 0 && (now.getEra() != query.getEra() || now.hasPending())) {
            throw Code.UNAVAILABLE.because("shard " + shard + " may not serve in that era now");
          }
          return ShardFeeds.read(epoch.context, epoch.log, query, placed(shard));
        });
  }

  /** Call it after a host poll. */
  void review() {
    hostReports.ledEras().forEach(led -> close(led.getShard(), led.getEra()));
    open.keySet().removeIf(shard -> !placement(shard).hasPending() && attempts(shard).running == 0);
    Set<Integer> stranded = hostReports.stranded();
    idleSinceNanos.keySet().retainAll(stranded);
    for (Placement placement : epoch.log.map().placements()) {
      if (placement.hasPending()) {
        resumeIfDue(placement);
      } else if (stranded.contains(placement.getShard())) {
        heal(placement);
      }
    }
  }

  void describe(NodeStatus.Builder status) {
    for (Placement placement : epoch.log.map().placements()) {
      if (placement.hasPending()) {
        String obstacle = attempts(placement.getShard()).obstacle;
        status.addStuck(
            "the override or restore of shard %s is not finished%s"
                .formatted(placement.getShard(), obstacle.isEmpty() ? "" : ": " + obstacle));
      }
    }
  }

  private CompletableFuture<Survey> survey(Placement placement) {
    int shard = placement.getShard();
    return steps
        .latestObserved(shard, observedCommits.apply(shard))
        .thenCompose(observed -> survey(placement, observed));
  }

  private CompletableFuture<Survey> survey(Placement placement, Stamp observed) {
    if (placement.hasPending() && !placement.getPending().getHeals()) {
      // That attempt may have given entries up.
      CompletableFuture<Boolean> showsNoLoss =
          placement.hasIntactSinceEra()
              ? steps.survey(placement, observed).thenApply(it -> it.showNoLoss(observed))
              : completedFuture(false);
      return steps
          .survey(placement)
          .thenCombine(
              showsNoLoss, (it, shows) -> new Survey(it, /* provesNoLoss= */ false, shows));
    }
    return steps
        .survey(placement, observed)
        .thenCompose(first ->
            steps.seekLacked(first.withoutFinds()).thenApply(it -> judge(it, first, observed)));
  }

  /** Only the {@code first} answers tell who has the entry that the witness has observed. */
  private static Survey judge(Copies copies, Copies first, Stamp observed) {
    return new Survey(
        copies, first.proofOfNoLoss(observed).isPresent(), first.showNoLoss(observed));
  }

  private CompletableFuture<Placement> decide(OverrideShard order, Survey found) {
    Copies copies = found.copies();
    if (order.getFromBackup() || copies.areAllEmpty()) {
      return foundAnew(copies, order.getFromBackup());
    }
    if (copies.haveLeader()) {
      return completedFuture(copies.placement());
    }
    List<String> missing = copies.missing(order.getExpectedList());
    if (!missing.isEmpty()) {
      throw Code.UNAVAILABLE.because(
          "the sequencer has no answer from %s, so nothing was changed"
              .formatted(String.join(" or ", missing)));
    }
    return goOnFromBest(found, found.termsFor(copies.consent()));
  }

  /** Completes once the override is published. */
  private CompletableFuture<Placement> goOnFromBest(Survey found, PendingOverride accepted) {
    Copies copies = found.copies();
    String likelyHeir = copies.heir(accepted);
    Placement before = copies.placement();
    Placement.Builder decided = copies.inNextEra(accepted, epoch.context.loop().wallMillis());
    if (!accepted.getHeals() && found.showsNoLoss()) {
      decided.setIntactSinceEra(
          before.hasIntactSinceEra() ? before.getIntactSinceEra() : Shards.wholeSinceEra(before));
    }
    // A lone disk could not show that the consent is spent, and a founding needs the sequencer.
    if (accepted.getHeals() || (accepted.getCountedOnCount() > 1 && !accepted.getFoundsEmpty())) {
      copies.nameHeir(decided, epoch.log.last().getSequence() + 1);
    }
    return publish(decided)
        .thenApply(published -> {
          int shard = copies.placement().getShard();
          LOG.warn("Overriding shard {}, whose best copy is on {}", shard, likelyHeir);
          watch(shard, steps.carryOut(published, copies));
          return published.getPlacement();
        });
  }

  private CompletableFuture<Placement> foundAnew(Copies copies, boolean fromBackup) {
    Found founding = refounding.plan(copies, fromBackup);
    PendingOverride accepted = copies.consentToFounding().setFoundsEmpty(!fromBackup).build();
    return publish(copies.inNextEra(accepted, epoch.context.loop().wallMillis()))
        .thenApply(Entry::getPlacement)
        .thenCompose(decided -> {
          CompletableFuture<Void> founded = refounding.found(founding, decided.getEra());
          watch(decided.getShard(), founded);
          return founded.thenApply(_ -> decided);
        });
  }

  private CompletableFuture<Entry> publish(Placement.Builder decided) {
    sequencer.checkAvailable();
    // Once it is announced, the routing replicas can tell a recovering voter of it with no centre.
    return epoch.inOffice(
        relocations
            .publish(decided)
            .thenCompose(entry -> sequencer.publisher().announce().thenApply(_ -> entry)));
  }

  /**
   * Notes that the shard has had a leader in {@code era}. That is above the placement's only if the
   * catalog has been restored, or an earlier release began the era.
   */
  private CompletableFuture<?> close(int shard, int era) {
    Entry placed = epoch.log.map().placementEntries().get(shard);
    if (placed == null
        || !relocations.mayBegin(shard)
        || era < placed.getPlacement().getEra()
        || era == Shards.ledEra(placed.getPlacement())) {
      return completedFuture(null);
    }
    if (placed.getPlacement().getPending().getFoundsEmpty()) {
      onFoundedEmpty.accept(shard);
    }
    Placement before = placed.getPlacement();
    Placement.Builder closed = before.toBuilder().setEra(era).clearPending().clearHealedFrom();
    if (era != before.getEra()) {
      closed.clearIntactSinceEra();
    } else if (before.getPending().getHeals()) {
      closed.setHealedFrom(Shards.wholeSinceEra(before));
    }
    return relocations.publish(closed);
  }

  private void resumeIfDue(Placement placement) {
    attemptIfDue(
        placement, placement.getPending(), () -> survey(placement), copies -> !copies.haveLeader());
  }

  private void heal(Placement placement) {
    Stamp observed = observedCommits.apply(placement.getShard());
    attemptIfDue(
        placement,
        PendingOverride.newBuilder().setHeals(true).build(),
        () -> steps.survey(placement, observed).thenApply(it -> judge(it, it, observed)),
        copies -> copies.needHealing(observed) || hasLongNeededThirdVote(copies, observed));
  }

  private boolean hasLongNeededThirdVote(Copies copies, Stamp observed) {
    int shard = copies.placement().getShard();
    if (!copies.needThirdVote(observed)) {
      idleSinceNanos.remove(shard);
      return false;
    }
    long since = idleSinceNanos.computeIfAbsent(shard, _ -> epoch.nanoTime());
    return epoch.nanoTime() - since >= FIRST_PATIENCE.toNanos();
  }

  private void attemptIfDue(
      Placement placement,
      PendingOverride accepted,
      Supplier<CompletableFuture<Survey>> survey,
      Predicate<Copies> isNeeded) {
    Attempts attempts = attempts(placement.getShard());
    if (attempts.running > 0 || epoch.nanoTime() - attempts.dueNanos < 0) {
      return;
    }
    track(
        attempts,
        epoch
            .inOffice(survey.get())
            .thenCompose(found ->
                isNeeded.test(found.copies()) && relocations.isLatest(placement)
                    ? goOnFromBest(found, found.termsToResume(accepted))
                    : completedFuture(placement)));
  }

  /** Puts the next attempt off until this one has ended, and has had the time for an election. */
  private void watch(int shard, CompletableFuture<?> attempt) {
    Attempts attempts = attempts(shard);
    track(
        attempts,
        attempt.thenRun(() -> {
          attempts.dueNanos = epoch.nanoTime() + attempts.patience.toNanos();
          attempts.patience = Comparators.min(attempts.patience.multipliedBy(2), MAX_PATIENCE);
        }));
  }

  private void track(Attempts attempts, CompletableFuture<?> work) {
    attempts.running++;
    epoch.after(
        work.whenComplete((_, _) -> attempts.running--),
        _ -> attempts.obstacle = "",
        failure -> attempts.obstacle = failure.getMessage());
  }

  private Attempts attempts(int shard) {
    return open.computeIfAbsent(
        shard,
        _ -> {
          Attempts first = new Attempts();
          first.dueNanos = epoch.nanoTime();
          return first;
        });
  }

  private Placement placement(int shard) {
    return placed(shard).getPlacement();
  }

  private Entry placed(int shard) {
    Entry placed = epoch.log.map().placementEntries().get(shard);
    if (placed == null) {
      throw Code.NOT_FOUND.because("there is no shard " + shard);
    }
    return placed;
  }
}
