package dev.flotilla.shard;

import static java.util.Objects.requireNonNull;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The member of each shard that last answered as its leader, and the calls that wait for one. */
final class Leaders {
  /** The pause between passes over a shard's members. */
  static final Duration PAUSE = Duration.ofMillis(40);

  /**
   * How long a detour is taken at once after it last worked. A direct call is always tried first.
   */
  private static final long DETOUR_KEPT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Thousands may have waited for an election, and other shards' queries must get between them. */
  private static final int RESUMED_IN_A_TURN = 16;

  private record Way(String follower, long workedNanos) {}

  private final Loop loop;

  /** Any thread may read it. */
  private final Map<Integer, String> byShard = new ConcurrentHashMap<>();

  /** By shard, the calls that have asked every member in vain. */
  private final Map<Integer, Deque<LeaderSearch>> waiting = new HashMap<>();

  /** By the leader that they lead to. */
  private final Map<String, Way> detours = new HashMap<>();

  Leaders(Loop loop) {
    this.loop = loop;
  }

  @Nullable String of(int shard) {
    return byShard.get(shard);
  }

  Set<String> all() {
    return new TreeSet<>(byShard.values());
  }

  /** The calls that wait go on in a task, since this may be called from within a host. */
  void onFound(int shard, String node) {
    if (!node.equals(byShard.get(shard))) {
      byShard.put(shard, node);
      loop.execute(() -> resume(shard));
    }
  }

  void forget(int shard, String node) {
    if (node.equals(byShard.get(shard))) {
      byShard.remove(shard);
    }
  }

  @Nullable String detourTo(String leader) {
    Way way = detours.get(leader);
    return way != null && loop.nanoTime() - way.workedNanos < DETOUR_KEPT_NANOS
        ? way.follower
        : null;
  }

  void onDetour(String leader, String follower) {
    detours.put(leader, new Way(follower, loop.nanoTime()));
  }

  void forgetDetour(String leader) {
    detours.remove(leader);
  }

  void await(int shard, LeaderSearch call) {
    if (!waiting.containsKey(shard)) {
      scoutLater(shard);
    }
    waiting.computeIfAbsent(shard, _ -> new ArrayDeque<>()).add(call);
  }

  private void scoutLater(int shard) {
    loop.schedule(PAUSE, () -> scout(shard));
  }

  /**
   * One call at a time looks for the leader on behalf of the rest. If each did, an election under
   * load would cost more than the load, just when the members are busiest.
   */
  private void scout(int shard) {
    Deque<LeaderSearch> calls = requireNonNull(waiting.get(shard));
    if (calls.isEmpty()) {
      waiting.remove(shard);
      return;
    }
    scoutLater(shard);
    LeaderSearch scout = calls.remove();
    resume(shard);
    scout.resume();
  }

  private void resume(int shard) {
    Deque<LeaderSearch> calls = waiting.get(shard);
    if (calls != null) {
      boolean isFound = byShard.containsKey(shard);
      List<LeaderSearch> resumed =
          calls.stream()
              .filter(it -> isFound || it.isOutOfTime())
              .limit(RESUMED_IN_A_TURN)
              .toList();
      resumed.forEach(calls::remove);
      if (resumed.size() == RESUMED_IN_A_TURN) {
        loop.schedule(Duration.ZERO, () -> resume(shard));
      }
      resumed.forEach(LeaderSearch::resume);
    }
  }
}
