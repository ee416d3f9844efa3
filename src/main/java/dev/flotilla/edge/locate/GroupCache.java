package dev.flotilla.edge.locate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.routing.AccountQuery;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Accounts' groups as a routing replica had them a few seconds ago at most. If none can say, the
 * last answer stands, because queries must go on: a partition can delay a group's rotation.
 */
public final class GroupCache {
  private static final int CACHED_ACCOUNTS = 50_000;

  /** An older answer is refreshed in the background. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** An older answer is not used until it has been refreshed. */
  private static final Duration USABLE = Duration.ofSeconds(4);

  private static final class Known {
    final Map<String, Group> groups = new HashMap<>();
    CompletableFuture<?> refresh = completedFuture(null);
    long askedAtNanos;
    boolean answered;

    Known(long askedAtNanos) {
      this.askedAtNanos = askedAtNanos;
    }

    Group group(String name) {
      if (!answered && !groups.containsKey(name)) {
        throw Code.UNAVAILABLE.because("no routing replica can say whether the token is current");
      }
      return groups.getOrDefault(name, Group.getDefaultInstance());
    }

    /** A replica that is behind must not undo a rotation. */
    void learn(Group group) {
      groups.merge(
          group.getName(),
          group,
          (old, _) ->
              old.getId().equals(group.getId())
                      && old.getTokenGeneration() > group.getTokenGeneration()
                  ? old
                  : group);
    }
  }

  private final Loop loop;
  private final Reads reads;
  private final Cache<Long, Known> accounts =
      Caffeine.newBuilder().maximumSize(CACHED_ACCOUNTS).executor(Runnable::run).build();

  public GroupCache(Loop loop, Reads reads) {
    this.loop = loop;
    this.reads = reads;
  }

  /**
   * Fails only if no replica has ever told this edge of the group's account, because a rotation
   * could then be of any age. A group that is not known has the default of every field.
   */
  public CompletableFuture<Group> get(long account, String name) {
    Known known = of(account);
    long ageNanos = loop.nanoTime() - known.askedAtNanos;
    boolean blind = !known.answered && !known.groups.containsKey(name);
    if ((blind || ageNanos >= FRESH.toNanos()) && known.refresh.isDone()) {
      known.refresh =
          reads
              .fromRouting(RoutingCalls.ACCOUNT, AccountQuery.newBuilder().setId(account).build())
              .thenAccept(view -> adopt(known, view.getGroupsList()))
              .handle((_, _) -> known.askedAtNanos = loop.nanoTime());
    }
    CompletableFuture<?> ready =
        !blind && ageNanos < USABLE.toNanos() ? completedFuture(null) : known.refresh;
    return ready.thenApply(_ -> known.group(name));
  }

  /** Notes a change that this edge has just acknowledged. */
  public void learn(Group group) {
    of(group.getAccount()).learn(group);
  }

  private Known of(long account) {
    return requireNonNull(
        accounts.get(account, _ -> new Known(loop.nanoTime() - USABLE.toNanos())));
  }

  private static void adopt(Known known, List<Group> groups) {
    known
        .groups
        .keySet()
        .retainAll(groups.stream().map(Group::getName).collect(Collectors.toSet()));
    groups.forEach(known::learn);
    known.answered = true;
  }
}
