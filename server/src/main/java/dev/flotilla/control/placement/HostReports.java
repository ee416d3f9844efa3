package dev.flotilla.control.placement;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.placer.LedEra;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the sequencer has heard of the hosts and their shards, from one host poll a site. */
public final class HostReports {
  private static final long UNMEASURED_BYTES = 128 << 20;

  /** Since when a host has answered every host poll, or missed every one. */
  private record Streak(boolean present, long sinceNanos) {}

  private final Epoch epoch;
  private final Policy policy;
  private final SitePolls polls;
  private final SharedRun<Void> rolls;
  private final Map<Integer, ShardLoad> loads = new HashMap<>();

  /** Each shard's bytes, as of the last time that they changed by an eighth. */
  private final Map<Integer, Long> steadyBytes = new HashMap<>();

  private Map<String, HostSummary> summaries = Map.of();
  private Map<String, Streak> streaks = Map.of();

  public HostReports(Epoch epoch, Policy policy) {
    this.epoch = epoch;
    this.policy = policy;
    this.polls =
        new SitePolls(
            epoch.context,
            HostPoll.newBuilder()
                .setShardBytes(policy.shardBytes())
                .setHotRequestsPerSecond(policy.hotRequestsPerSecond())
                .build());
    this.rolls = new SharedRun<>(epoch.context.loop(), Duration.ZERO, this::callRoll);
  }

  /** Completes after a host poll that starts after this call. It never fails. */
  CompletableFuture<Void> take() {
    return rolls.join();
  }

  /** What a host said in the last host poll, or null if it was silent. */
  @Nullable HostSummary summary(String host) {
    return summaries.get(host);
  }

  /** What the leaders of shards that may have lost entries said in the last host poll. */
  List<LedEra> ledEras() {
    return summaries.values().stream().flatMap(it -> it.getLedErasList().stream()).toList();
  }

  /** The shards that a host has asked to have healed in the last host poll. */
  Set<Integer> stranded() {
    return summaries.values().stream()
        .flatMap(it -> it.getStrandedList().stream())
        .collect(toSet());
  }

  public boolean isPresent(String host) {
    return summaries.containsKey(host);
  }

  /** Whether it has been up for long enough to be given work that could wait. */
  boolean isSteady(String host) {
    return hasBeen(host, /* present= */ true, policy.patience());
  }

  /** Whether it answers, and has the room to take another replica. */
  boolean hasRoom(String host) {
    HostSummary summary = summaries.get(host);
    return summary != null && !summary.getShortOfDisk();
  }

  /** Whether it can take so many bytes, and not be short of room. */
  boolean fits(String host, long bytes) {
    HostSummary summary = summaries.get(host);
    return summary != null && (!summary.hasSpareBytes() || bytes <= summary.getSpareBytes());
  }

  /**
   * What a new replica of the shard would put on a disk. Its databases' sizes count shared pages
   * once for each branch, and the measure of its tables is rough and lags.
   */
  long copyBytes(int shard) {
    long sizes = bytes(shard) + load(shard).getHistoryBytes();
    long tables = load(shard).getTableBytes();
    return tables == 0 ? sizes : Math.min(sizes, tables + tables / 4 + UNMEASURED_BYTES);
  }

  boolean isLost(String host) {
    return hasBeen(host, /* present= */ false, policy.lostAfter());
  }

  /** Whether it is silent, but still worth waiting for where no other host is as well placed. */
  boolean isExpectedBack(String host) {
    return !isPresent(host) && !hasBeen(host, /* present= */ false, policy.siteLostAfter());
  }

  /** Then the fault is more likely in the central region's own links. */
  boolean tooManyAreSilent() {
    List<Node> hosts = epoch.context.topology().active(Role.HOST);
    return 3 * hosts.stream().filter(host -> isPresent(host.name())).count() < 2L * hosts.size();
  }

  /** What a leader of the shard last said. It is all zeros if none has. */
  ShardLoad load(int shard) {
    return loads.getOrDefault(shard, ShardLoad.getDefaultInstance());
  }

  long bytes(int shard) {
    return load(shard).getBytes();
  }

  /** What one replica of the shard counts for in the balance between hosts. */
  long weight(int shard) {
    return policy.replicaBytes() + steadyBytes.getOrDefault(shard, 0L);
  }

  private boolean hasBeen(String host, boolean present, Duration time) {
    Streak streak = streaks.get(host);
    return streak != null
        && streak.present() == present
        && epoch.nanoTime() - streak.sinceNanos() >= time.toNanos();
  }

  private CompletableFuture<Void> callRoll() {
    List<Node> hosts = epoch.context.topology().with(Role.HOST);
    Map<String, HostSummary> answers = new TreeMap<>();
    return polls.take(it -> answers.put(it.getHost(), it)).thenRun(() -> note(hosts, answers));
  }

  private void note(List<Node> hosts, Map<String, HostSummary> answers) {
    Map<String, Streak> next = new HashMap<>();
    for (Node host : hosts) {
      boolean present = answers.containsKey(host.name());
      Streak streak = streaks.get(host.name());
      boolean goesOn = streak != null && streak.present() == present;
      next.put(host.name(), goesOn ? streak : new Streak(present, epoch.nanoTime()));
    }
    streaks = next;
    summaries = answers;
    for (HostSummary host : answers.values()) {
      for (ShardLoad load : Iterables.concat(host.getShardsList(), host.getLedgersList())) {
        loads.put(load.getShard(), load);
        steadyBytes.merge(
            load.getShard(),
            load.getBytes(),
            (old, now) -> Math.abs(now - old) > old / 8 ? now : old);
      }
    }
  }
}
