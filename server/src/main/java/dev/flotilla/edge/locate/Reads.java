package dev.flotilla.edge.locate;

import static dev.flotilla.runtime.Futures.unavailableIfLost;

import com.google.protobuf.MessageLite;
import dev.flotilla.routing.AccountDetour;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Placement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Calls that change no data. A lost answer is only a refusal, and never an unknown outcome. */
public final class Reads {
  /** Covers a catch-up round that has to wait out a silent site. */
  static final Duration ROUTING_TIMEOUT = Duration.ofSeconds(5);

  /** Covers an election. */
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(5);

  private final RoutingClient routing;
  private final ShardClient shards;

  public Reads(RoutingClient routing, ShardClient shards) {
    this.routing = routing;
    this.shards = shards;
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> fromRouting(
      Method<Q, A> method, Q request) {
    return routing.call(method, request, ROUTING_TIMEOUT);
  }

  /** See {@link RoutingClient#callUntil}. */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> fromRouting(
      Method<Q, A> method, Q request, Predicate<A> enough) {
    return routing.callUntil(method, request, ROUTING_TIMEOUT, enough);
  }

  AccountDetour newDetour() {
    return routing.detourBy(shards);
  }

  /** Asks a second time if the leader is lost meanwhile. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> fromShard(
      int shard, Method<Q, A> method, Q request) {
    return unavailableIfLost(shards.read(shard, method, request, SHARD_TIMEOUT));
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> fromShardOnce(
      int shard, Method<Q, A> method, Q request, Duration timeout) {
    return unavailableIfLost(shards.call(shard, method, request, timeout));
  }

  /** For a call that does change data. */
  public ShardClient shards() {
    return shards;
  }

  /** The shards that this node has heard of. */
  public List<Placement> knownShards() {
    return shards.directory().known();
  }
}
