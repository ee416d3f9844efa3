package dev.flotilla.edge.locate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.catalog.TokenLists;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.ApiTokens;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Accounts' groups and API tokens as a routing replica had them a few seconds ago at most. If none
 * can say, the last answer about a group stands, because queries must go on. One about API tokens
 * stands for {@link #REVOCATION_BOUND}.
 */
public final class AccountCache {
  private static final int CACHED_ACCOUNTS = 50_000;

  /** An older answer is refreshed in the background. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** An older answer is not used until it has been refreshed. */
  private static final Duration USABLE = Duration.ofSeconds(4);

  /** However this edge or its replica is cut off, no API token outlives its revocation longer. */
  private static final Duration REVOCATION_BOUND = Duration.ofSeconds(30);

  /** The token's share of a create's 3 s. */
  private static final Duration MANAGEMENT_PATIENCE = Duration.ofMillis(700);

  /** A refresh takes this long only if the node has been paused, so its outcome is old. */
  private static final Duration STOOD_STILL = Reads.ROUTING_TIMEOUT.plusSeconds(1);

  /** An answer that is no longer usable is fallen back on only after this long, once a period. */
  private static final Duration RECONNECTION = Duration.ofMillis(1_500);

  private static final Duration TROUBLE_PERIOD = Duration.ofSeconds(30);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private static final class Known {
    @Nullable ApiTokens apiTokens;

    // Other threads read these, and hasAllGroups.
    final Map<String, Group> groups = new ConcurrentHashMap<>();
    volatile CompletableFuture<?> refresh = completedFuture(null);
    volatile long askedAtNanos;

    /** Until then, every revocation that {@link #apiTokens} may lack is within the bound. */
    long trustedUntilNanos;

    /** A replica has listed the groups, so one that is missing here does not exist. */
    volatile boolean hasAllGroups;

    Known(long askedAtNanos) {
      this.askedAtNanos = askedAtNanos;
      this.trustedUntilNanos = askedAtNanos;
    }

    boolean knowsGroup(String name) {
      return hasAllGroups || groups.containsKey(name);
    }

    Group group(String name) {
      if (!knowsGroup(name)) {
        throw unheard();
      }
      return groups.getOrDefault(name, Group.getDefaultInstance());
    }

    boolean knowsApiToken(long serial, long nowNanos) {
      return isTrusted(nowNanos) && apiTokens != null && serial < apiTokens.getMinted();
    }

    /** A revocation that is known stays known, however old the list. */
    ApiTokens apiTokens(long serial, long nowNanos) {
      if (apiTokens == null || !(isTrusted(nowNanos) || TokenLists.isRevoked(apiTokens, serial))) {
        throw unheard();
      }
      return apiTokens;
    }

    private boolean isTrusted(long nowNanos) {
      return trustedUntilNanos - nowNanos > 0;
    }

    /** The list of API tokens had every change that was acknowledged before {@code nanos}. */
    void confirm(long nanos) {
      long untilNanos = nanos + REVOCATION_BOUND.toNanos();
      trustedUntilNanos += Math.max(0, untilNanos - trustedUntilNanos);
    }

    void learn(ApiTokens heard) {
      apiTokens = apiTokens == null ? heard : TokenLists.later(apiTokens, heard);
    }

    /** A replica that is behind must neither undo a rotation, nor bring an earlier group back. */
    void learn(Group group) {
      groups.merge(group.getName(), group, (old, _) -> isLater(old, group) ? old : group);
    }

    private static boolean isLater(Group one, Group other) {
      return one.getId().equals(other.getId())
          ? one.getTokenGeneration() > other.getTokenGeneration()
          : one.getSequence() > other.getSequence();
    }

    /** Takes the answer to a question that was asked at {@code askedNanos}. */
    void learn(AccountView view, long askedNanos) {
      Set<String> listed = view.getGroupsList().stream().map(Group::getName).collect(toSet());
      groups
          .values()
          .removeIf(
              it -> !listed.contains(it.getName()) && it.getSequence() <= view.getPublished());
      view.getGroupsList().forEach(this::learn);
      hasAllGroups = true;
      if (!view.getPredatesAccount()) {
        learn(view.getAccount().getApiTokens());
        confirm(askedNanos - MILLISECONDS.toNanos(view.getAgeMillis()));
      }
    }
  }

  private final Loop loop;
  private final Reads reads;
  private final Cache<Long, Known> accounts = Caches.bounded(CACHED_ACCOUNTS).build();

  /** When the last wait for a current replica began. */
  private long troubleNanos;

  public AccountCache(Loop loop, Reads reads) {
    this.troubleNanos = loop.nanoTime() - TROUBLE_PERIOD.toNanos();
    this.loop = loop;
    this.reads = reads;
  }

  /**
   * Fails only if no replica has ever answered this edge about the group's account, because a
   * rotation could then be of any age. A replica that is older than the account has missed no
   * rotation from before it fell behind. A group that is not known has the default of every field.
   */
  public CompletableFuture<Group> group(long account, String name) {
    Known known = of(account);
    return refreshed(account, known, !known.knowsGroup(name)).thenApply(_ -> known.group(name));
  }

  /**
   * What {@link #group} would give at once and without asking anyone, or else null. Any thread may
   * ask.
   */
  public @Nullable Group freshGroup(long account, String name) {
    Known known = accounts.getIfPresent(account);
    if (known == null) {
      return null;
    }
    // The age is read first, so that the group is no older.
    Duration oldest = known.refresh.isDone() ? FRESH : USABLE;
    boolean isFresh = loop.nanoTime() - known.askedAtNanos < oldest.toNanos();
    return isFresh && known.knowsGroup(name) ? known.group(name) : null;
  }

  /** A list by which to judge the token {@code serial}. Fails if there is none new enough. */
  public CompletableFuture<ApiTokens> apiTokens(long account, long serial) {
    Known known = of(account);
    boolean blind = !known.knowsApiToken(serial, loop.nanoTime());
    CompletableFuture<?> ready = refreshed(account, known, blind).copy();
    if (!ready.isDone()) {
      loop.schedule(MANAGEMENT_PATIENCE, () -> ready.complete(null));
    }
    return ready.thenApply(_ -> known.apiTokens(serial, loop.nanoTime()));
  }

  private CompletableFuture<?> refreshed(long account, Known known, boolean blind) {
    long nowNanos = loop.nanoTime();
    long ageNanos = nowNanos - known.askedAtNanos;
    if ((blind || ageNanos >= FRESH.toNanos()) && known.refresh.isDone()) {
      known.refresh = refresh(account, known);
    }
    return !blind && ageNanos < USABLE.toNanos() ? completedFuture(null) : known.refresh;
  }

  /** It does not fail. If no replica is current, what is known stands until the next refresh. */
  private CompletableFuture<Void> refresh(long account, Known known) {
    long askedNanos = loop.nanoTime();
    return reads
        .fromRouting(
            RoutingCalls.ACCOUNT,
            AccountQuery.newBuilder().setId(account).setEvenIfYounger(true).build(),
            view -> {
              known.learn(view, askedNanos);
              return isCurrent(view);
            })
        .handle((view, _) -> view != null && isCurrent(view))
        .thenCompose(isCurrent -> {
          long nowNanos = loop.nanoTime();
          if (nowNanos - askedNanos > STOOD_STILL.toNanos()) {
            return refresh(account, known);
          }
          if (isCurrent) {
            troubleNanos = nowNanos - TROUBLE_PERIOD.toNanos();
          } else if (isWorthWaiting(known, nowNanos)) {
            return Futures.delay(loop, RETRY_PAUSE).thenCompose(_ -> refresh(account, known));
          }
          known.askedAtNanos = isCurrent ? askedNanos : nowNanos;
          return completedFuture(null);
        });
  }

  private static boolean isCurrent(AccountView view) {
    return !view.getPredatesAccount() && RoutingClient.isCurrent(view.getAgeMillis());
  }

  /** A node that wakes from a pause finds its peers again in a moment. A partition lasts. */
  private boolean isWorthWaiting(Known known, long nowNanos) {
    if (!known.hasAllGroups || nowNanos - known.askedAtNanos < USABLE.toNanos()) {
      return false;
    }
    if (nowNanos - troubleNanos >= TROUBLE_PERIOD.toNanos()) {
      troubleNanos = nowNanos;
    }
    return nowNanos - troubleNanos < RECONNECTION.toNanos();
  }

  /** Notes the API tokens of an account that this edge has just read or changed. */
  public void learn(Account account) {
    of(account.getId()).learn(account.getApiTokens());
  }

  /** Notes a change that this edge has just acknowledged. */
  public void learn(Group group) {
    of(group.getAccount()).learn(group);
  }

  private Known of(long account) {
    return requireNonNull(
        accounts.get(account, _ -> new Known(loop.nanoTime() - USABLE.toNanos())));
  }

  private static Failure unheard() {
    return Code.UNAVAILABLE.because("no routing replica can say whether the token is current");
  }
}
