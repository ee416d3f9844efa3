package dev.flotilla.host;

import static java.util.stream.Collectors.groupingBy;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.raft.Replicas;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.shard.Shard;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.host.Summary;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.routing.Heartbeat;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.routing.ShardDigest;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A host's one periodic call to a routing replica. It carries the digests of the shards that the
 * host leads, and brings back the feed entries that they have missed.
 */
final class Heartbeats {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private final NodeContext context;
  private final RoutingClient routing;
  private final Map<Integer, Shard> shards;
  private final Replicas replicas;
  private final Counter sent;
  private List<Integer> mismatched = List.of();

  Heartbeats(
      NodeContext context, RoutingClient routing, Map<Integer, Shard> shards, Replicas replicas) {
    this.replicas = replicas;
    this.context = context;
    this.routing = routing;
    this.shards = shards;
    this.sent = context.metrics().counter("flotilla.heartbeats.sent");
  }

  /** Each node starts at a random point in the period, so a mass restart gives no spike. */
  void start() {
    context
        .loop()
        .repeat(Duration.ofNanos(context.random().nextLong(PERIOD.toNanos())), PERIOD, this::send);
  }

  /** The shards whose digests differed from the catalog's in the last reply. */
  List<Integer> mismatched() {
    return mismatched;
  }

  private void send() {
    Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
    for (Shard shard : shards.values()) {
      if (shard.replica().isLeading()) {
        heartbeat.addShards(digestOf(shard));
      }
    }
    sent.increment();
    routing
        .callPeriodically(RoutingCalls.HEARTBEAT, heartbeat.build(), PERIOD)
        .thenAccept(this::onReply);
  }

  private void onReply(HeartbeatReply reply) {
    mismatched = reply.getMismatchedList();
    reply.getAbandonedList().forEach(replicas::abandon);
    reply.getMissedList().stream()
        .collect(groupingBy(Entry::getShard))
        .forEach((number, entries) -> {
          Shard shard = shards.get(number);
          if (shard != null) {
            shard.follow(entries, reply.getDelivered());
          }
        });
  }

  private static ShardDigest digestOf(Shard shard) {
    SummaryOrBuilder summary =
        shard instanceof DataShard data ? data.state.summary() : Summary.getDefaultInstance();
    return ShardDigest.newBuilder()
        .setShard(shard.replica().shard())
        .setCursor(shard.cursor())
        .setDigest(summary.getDigest())
        .setDatabases(summary.getDatabases())
        .setBytes(summary.getBytes())
        .build();
  }
}
