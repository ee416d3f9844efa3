package dev.flotilla.control.sequencer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import dev.flotilla.routing.Gateways;
import dev.flotilla.routing.MapDirectory;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Delivers published entries to their shards, and knows which shards answer. */
public final class ShardFeeder {
  /** After this long a shard gets no new databases, unless no better one is left. */
  private static final Duration SLOW = Duration.ofMillis(400);

  /** After this long, which outlasts an election, its changes are refused. */
  private static final Duration STUCK = Duration.ofSeconds(3);

  private final Epoch epoch;
  private final ShardClient client;
  private final ShardProbes probes;
  private final ShardObservedCommits observedCommits;
  private final Map<Integer, ShardDelivery> deliveries = new HashMap<>();
  private @Nullable Consumer<Database> onUnborn;

  ShardFeeder(Epoch epoch, ShardObservedCommits observedCommits) {
    this.observedCommits = observedCommits;
    this.epoch = epoch;
    this.client =
        new ShardClient(
            epoch.context, Gateways.fromCentre(epoch.context), new MapDirectory(epoch.log.map()));
    this.probes = new ShardProbes(epoch, this::delivery);
  }

  /**
   * Takes up what earlier sequencers had not finished at the last checkpoint.
   *
   * @param onUnborn hears of each branch that could not be made, before its create counts as
   *     committed
   */
  public void start(Consumer<Database> onUnborn) {
    this.onUnborn = onUnborn;
    epoch.log.tallies().all().keySet().forEach(shard -> delivery(shard).pump());
    probes.start();
  }

  public ShardClient client() {
    return client;
  }

  /** Before the start, it leaves the entries for {@link #start} to find. */
  void onPublished(List<Entry> entries) {
    if (onUnborn == null) {
      return;
    }
    entries.stream()
        .filter(entry -> entry.getShard() != 0)
        .collect(groupingBy(Entry::getShard, TreeMap::new, toList()))
        .forEach((shard, own) -> delivery(shard).onPublished(own));
  }

  CompletableFuture<Void> committing(Entry entry) {
    return delivery(entry.getShard()).committing(entry.getSequence());
  }

  /** Every entry of these shards up to this one is published, and committed by its shard. */
  long delivered(IntPredicate shards) {
    return deliveries.entrySet().stream()
        .filter(each -> each.getValue().isBehind() && shards.test(each.getKey()))
        .mapToLong(each -> each.getValue().committed())
        .reduce(epoch.log.published().getSequence(), Math::min);
  }

  /** The shards that lack entries and do not answer, each with the last that it has committed. */
  Map<Integer, Long> stuck() {
    return Maps.transformValues(
        Maps.filterValues(new TreeMap<>(deliveries), it -> it.isBehind() && it.isSilentFor(STUCK)),
        ShardDelivery::committed);
  }

  public boolean isSlow(int shard) {
    return delivery(shard).isSilentFor(SLOW);
  }

  public boolean isStuck(int shard) {
    return delivery(shard).isSilentFor(STUCK);
  }

  public void describe(NodeStatus.Builder status) {
    stuck()
        .forEach((shard, committed) ->
            status.addStuck(
                "shard %s has not committed its catalog entries after %s, so they stay unacknowledged"
                    .formatted(shard, committed)));
    long silent =
        epoch.log.map().placementEntries().keySet().stream()
            .map(deliveries::get)
            .filter(it -> it != null && !it.isBehind() && it.isSilentFor(STUCK))
            .count();
    if (silent > 0) {
      status.addStuck("changes are refused in shards that do not answer the sequencer: " + silent);
    }
  }

  private ShardDelivery delivery(int shard) {
    return deliveries.computeIfAbsent(
        shard,
        _ ->
            new ShardDelivery(
                epoch, client, probes, observedCommits, shard, requireNonNull(onUnborn)));
  }
}
