package dev.flotilla.host.leader;

import dev.flotilla.wire.catalog.Route;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds one feature of the leader that a call is for. Each method throws {@code NOT_LEADER} unless
 * this host leads the shard.
 */
public final class LocalLeaders<F> {
  public interface Lookup<F> {
    F find(int shard, int era);
  }

  private final Lookup<ShardLeader> leaders;
  private final Lookup<F> features;

  public LocalLeaders(Lookup<ShardLeader> leaders, Lookup<F> features) {
    this.leaders = leaders;
    this.features = features;
  }

  public <G> LocalLeaders<G> map(Function<F, G> part) {
    return new LocalLeaders<>(leaders, (shard, era) -> part.apply(of(shard, era)));
  }

  public F of(int shard) {
    return of(shard, /* era= */ 0);
  }

  /** The caller may have heard of the shard's {@code era} before this host has. */
  public F of(int shard, int era) {
    return features.find(shard, era);
  }

  /** Makes a call once its database is not between two shards. */
  public <T> CompletableFuture<T> afterCutOver(
      Route route, Function<F, CompletableFuture<T>> call) {
    return afterCutOver(route, /* era= */ 0, call);
  }

  public <T> CompletableFuture<T> afterCutOver(
      Route route, int era, Function<F, CompletableFuture<T>> call) {
    return leaders
        .find(route.getShard(), era)
        .gate()
        .awaitCutOver(route.getSequence())
        .thenCompose(_ -> call.apply(of(route.getShard())));
  }
}
