package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.control.placement.SitePolls;
import dev.flotilla.control.sequencer.ShardObservedCommits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Witnesses;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.routing.Gateways;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.raft.ObservedCommitList;
import dev.flotilla.wire.raft.ObservedCommitsQuery;
import dev.flotilla.wire.raft.Stamp;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Remembers how far each shard has come, on a disk that is not the shard's, so that a shard whose
 * own disks have gone back is found out.
 *
 * <p>Each of the {@link Witnesses} works by itself. It needs no sequencer, no central store and no
 * other witness. An observed commit names a committed entry, so an old one is still true, and a
 * witness with an old or empty disk can only miss a loss. It cannot invent one.
 *
 * <p>An observed commit is replaced only by one that descends from it, or is of a later era. Within
 * one leader's term the index shows that. Otherwise the leader is asked, and its shard halts if it
 * lacks the entry.
 */
public final class Witness implements ShardObservedCommits {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Observed commits that come together share a sync. The first does not wait, since only the
   * sequencer may have seen a create, and its node may fail along with the shard.
   */
  private static final Duration SYNC_PAUSE = Duration.ofMillis(100);

  private static final char TAG = 'W';

  private final NodeContext context;
  private final Witnesses witnesses;
  private final SitePolls polls;
  private final Gateways gateways;
  private final Counter pollsTaken;
  private final Map<Integer, ObservedCommit> observedCommits = new HashMap<>();
  private final SharedRun<Void> syncs;

  public Witness(NodeContext context) {
    this.witnesses = new Witnesses(context);
    this.context = context;
    this.polls = new SitePolls(context, HostPoll.newBuilder().setObservedCommitsOnly(true).build());
    this.gateways = Gateways.fromCentre(context);
    this.syncs = new SharedRun<>(context.loop(), SYNC_PAUSE, context.store()::syncUnhurried);
    this.pollsTaken = context.metrics().counter("flotilla.witness.polls");
  }

  public void start() {
    try (View.Scan scan = context.store().scanPrefix(Space.CONTROL, new Key().tag(TAG).bytes())) {
      while (scan.next()) {
        ObservedCommit stored = Records.parse(ObservedCommit.parser(), scan.value());
        observedCommits.put(stored.getShard(), stored);
      }
    }
    context
        .network()
        .serve(ReplicaCalls.RECALL_OBSERVED_COMMITS, (_, query) -> completedFuture(recall(query)));
    Duration phase = Duration.ofNanos(context.random().nextLong(PERIOD.toNanos()));
    context.loop().repeat(phase, PERIOD, this::poll);
  }

  @Override
  public Stamp observedCommit(int shard) {
    return observedCommits.getOrDefault(shard, ObservedCommit.getDefaultInstance()).getStamp();
  }

  @Override
  public void advance(Stamp observed, ObservedCommit successor) {
    Stamp last = observedCommit(successor.getShard());
    Stamp next = successor.getStamp();
    if (last.equals(observed) ? !next.equals(last) : isLaterInTerm(next, last)) {
      keep(successor);
    }
  }

  private ObservedCommitList recall(ObservedCommitsQuery query) {
    return ObservedCommitList.newBuilder()
        .addAllObservedCommits(
            query.getShardsList().stream()
                .map(observedCommits::get)
                .filter(Objects::nonNull)
                .toList())
        .build();
  }

  private void poll() {
    if (context.self().has(Role.CONTROL) || witnesses.names().contains(context.name())) {
      Futures.on(context.loop(), polls.take(this::onAnswer), _ -> pollsTaken.increment());
    }
  }

  private void onAnswer(HostSummary leader) {
    for (ObservedCommit reported : leader.getObservedCommitsList()) {
      if (reported.getAlone() && leader.getHost().equals(context.name())) {
        // The observed commit would go back with the only copy. And if this disk is from before the
        // shard
        // grew, it would halt the true members.
        continue;
      }
      ObservedCommit last = observedCommits.get(reported.getShard());
      if (last == null || isLaterInTerm(reported.getStamp(), last.getStamp())) {
        keep(reported);
      } else if (!reported.getStamp().equals(last.getStamp())) {
        check(leader.getHost(), last);
      }
    }
  }

  private static boolean isLaterInTerm(Stamp stamp, Stamp last) {
    return stamp.getTermId() == last.getTermId()
        && stamp.getPosition().getIndex() > last.getPosition().getIndex();
  }

  /** A check that fails is made again after the next poll, if that host still leads. */
  private void check(String leader, ObservedCommit last) {
    Futures.on(
        context.loop(),
        gateways.call(leader, ReplicaCalls.CHECK_OBSERVED_COMMIT, last, CHECK_TIMEOUT),
        successor -> advance(last.getStamp(), successor),
        _ -> {});
  }

  private void keep(ObservedCommit observedCommit) {
    observedCommits.put(observedCommit.getShard(), observedCommit);
    byte[] key = new Key().tag(TAG).int32(observedCommit.getShard()).bytes();
    context.store().write(new Batch().put(Space.CONTROL, key, observedCommit.toByteArray()));
    Futures.on(context.loop(), syncs.join(), _ -> {});
  }
}
