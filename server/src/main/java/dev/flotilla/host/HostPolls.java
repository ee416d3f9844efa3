package dev.flotilla.host;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.placer.SiteSummary;
import dev.flotilla.wire.raft.ObservedCommit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Answers the placer and the witnesses for a whole site, so that they make one call for each. */
public final class HostPolls {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Supplier<HostSummary> summary;
  private final Supplier<List<ObservedCommit>> observedCommits;

  private HostPolls(
      NodeContext context,
      Supplier<HostSummary> summary,
      Supplier<List<ObservedCommit>> observedCommits) {
    this.context = context;
    this.summary = summary;
    this.observedCommits = observedCommits;
  }

  /** {@code summary} gives this host's disk, and the loads of the data shards that it leads. */
  public static void serve(
      NodeContext context,
      Supplier<HostSummary> summary,
      Supplier<List<ObservedCommit>> observedCommits,
      LongConsumer onSequencersTime) {
    HostPolls calls = new HostPolls(context, summary, observedCommits);
    context
        .network()
        .serve(
            FleetCalls.POLL_HOSTS,
            (_, call) -> {
              if (!call.getObservedCommitsOnly() && call.getWallMillis() != 0) {
                onSequencersTime.accept(call.getWallMillis());
              }
              return calls.answer(call);
            });
  }

  private CompletableFuture<SiteSummary> answer(HostPoll call) {
    SiteSummary.Builder site = SiteSummary.newBuilder().addHosts(own(call));
    HostPoll alone = call.toBuilder().clearHosts().build();
    List<CompletableFuture<Void>> others =
        call.getHostsList().stream()
            .filter(host -> !host.equals(context.name()))
            .map(host -> context.network().call(host, FleetCalls.POLL_HOSTS, alone, TIMEOUT))
            .map(answer -> answer.thenAccept(site::mergeFrom))
            .toList();
    return Futures.all(others).handle((_, _) -> site.build());
  }

  private HostSummary.Builder own(HostPoll call) {
    if (call.getObservedCommitsOnly()) {
      return HostSummary.newBuilder()
          .setHost(context.name())
          .addAllObservedCommits(observedCommits.get());
    }
    HostSummary.Builder host =
        HostSummary.newBuilder()
            .setHost(context.name())
            .setIncarnation(context.store().incarnation())
            .mergeFrom(summary.get());
    long requests = host.getShardsList().stream().mapToLong(ShardLoad::getRequestsPerSecond).sum();
    for (ShardLoad.Builder shard : host.getShardsBuilderList()) {
      if (requests < call.getHotRequestsPerSecond()) {
        shard.clearHottest();
      }
      if (shard.getBytes() <= call.getShardBytes()) {
        shard.clearLargest();
      }
    }
    return host;
  }
}
