package dev.flotilla.node;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Latencies;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.wire.status.Load;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import dev.flotilla.wire.status.Waits;
import io.micrometer.core.instrument.Gauge;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Watches a node from a thread of its own, and keeps its load and its status ready as gauges. */
final class NodeMonitor {
  private static final Duration PERIOD = Latencies.WINDOW;
  private static final Duration TIME_TO_FIND_PEERS = Duration.ofSeconds(30);

  private final NodeContext context;
  private final Supplier<NodeStatus> roles;
  private final LoadSampler sampler;
  private final CertificateWatch certificates;
  private final @Nullable Edge edge;
  private volatile Load load;
  private volatile Waits waits = Waits.getDefaultInstance();
  private volatile NodeStatus status = NodeStatus.getDefaultInstance();

  /** {@code roles} is called on the loop. */
  NodeMonitor(
      NodeContext context,
      Supplier<NodeStatus> roles,
      @Nullable Edge edge,
      Path dataDir,
      CertificateWatch certificates) {
    this.edge = edge;
    this.certificates = certificates;
    this.context = context;
    this.roles = roles;
    this.sampler = new LoadSampler(context.metrics(), dataDir.toFile());
    this.load = sampler.sample();
  }

  void start() {
    gauge("flotilla.stuck", NodeStatus::getStuckCount);
    gauge("flotilla.level", NodeStatus::getLevel);
    gauge("flotilla.level.newest", NodeStatus::getNewestLevel);
    gauge("flotilla.sequencer.active", it -> it.hasSequencerEpoch() ? 1 : 0);
    gauge("flotilla.feed.sequence", it -> it.hasFeedSequence() ? it.getFeedSequence() : Double.NaN);
    gauge(
        "flotilla.replicas.leaderless",
        it -> it.getReplicasList().stream().filter(NodeMonitor::isLeaderless).count());
    gauge(
        "flotilla.replicas.halted",
        it ->
            it.getReplicasList().stream().filter(each -> each.getRole().equals("halted")).count());
    gauge("flotilla.usage.waiting.seconds", it -> it.getUsageLagMillis() / 1e3);
    gauge("flotilla.backup.lag.seconds", it -> it.getBackupLagMillis() / 1e3);
    gauge("flotilla.edge.longest.wait.seconds", _ -> waits.getOldestMillis() / 1e3);
    gauge("flotilla.disk.free.bytes", _ -> load.getDiskFreeBytes());
    gauge("flotilla.disk.size.bytes", _ -> load.getDiskBytes());
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("monitor").daemon().factory())
        .scheduleWithFixedDelay(
            this::sample, PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  void describe(NodeStatus.Builder status) {
    status
        .setLoad(load.toBuilder().setWaits(waits))
        .addAllWarnings(certificates.warnings())
        .addAllStuck(certificates.expired());
  }

  /** The node's status as it is now. It comes only if the loop is running. */
  CompletableFuture<NodeStatus> ask() {
    return CompletableFuture.supplyAsync(roles, context.loop());
  }

  /** Why the node does not pull its full weight. With no reason, another node may be stopped. */
  static List<String> unreadiness(NodeStatus status) {
    List<String> reasons = new ArrayList<>(status.getStuckList());
    for (ReplicaStatus replica : status.getReplicasList()) {
      if (isLeaderless(replica)) {
        reasons.add("shard " + replica.getShard() + " has no leader that this node knows of");
      } else if (!List.of("leader", "follower").contains(replica.getRole())) {
        reasons.add("shard " + replica.getShard() + " has no vote here yet: " + replica.getRole());
      }
    }
    return reasons;
  }

  /**
   * The reasons that are this node's own to end. A shard with no leader, or a peer that is down,
   * looks the same at first as a node that has not yet found them, so those count for a while too.
   */
  static List<String> unfinishedStart(NodeStatus status, Duration uptime) {
    if (uptime.compareTo(TIME_TO_FIND_PEERS) < 0) {
      return unreadiness(status);
    }
    List<ReplicaStatus> led =
        status.getReplicasList().stream().filter(it -> !isLeaderless(it)).toList();
    return unreadiness(status.toBuilder().clearStuck().clearReplicas().addAllReplicas(led).build());
  }

  private static boolean isLeaderless(ReplicaStatus replica) {
    return replica.getLeader().isEmpty();
  }

  private void sample() {
    certificates.refresh();
    load = sampler.sample();
    if (edge != null) {
      edge.sampleWaits().thenAccept(latest -> waits = latest);
    }
    ask().thenAccept(latest -> status = latest);
  }

  private void gauge(String name, ToDoubleFunction<NodeStatus> value) {
    Gauge.builder(name, () -> value.applyAsDouble(status)).register(context.metrics());
  }
}
