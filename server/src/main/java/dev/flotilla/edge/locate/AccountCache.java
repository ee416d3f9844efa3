package dev.flotilla.edge.locate;

import static dev.flotilla.routing.AccountDetour.isCurrent;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.AccountDetour;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.ApiTokens;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Accounts' groups and API tokens as a routing replica had them a few seconds ago at most. If none
 * can say, the last answer about a group stands, because queries must go on. One about API tokens
 * stands for 30 s. Each answer also {@link Renewals renews} all accounts that have not changed.
 */
public final class AccountCache {
  private static final int CACHED_ACCOUNTS = 50_000;

  /** An older answer is refreshed in the background. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** An older answer is not used until it has been refreshed. */
  private static final Duration USABLE = Duration.ofSeconds(4);

  /** The token's share of a create's 3 s. */
  private static final Duration MANAGEMENT_PATIENCE = Duration.ofMillis(700);

  /** A refresh takes this long only if the node has been paused, so its outcome is old. */
  private static final Duration STOOD_STILL = Reads.ROUTING_TIMEOUT.plusSeconds(1);

  /** An answer that is no longer usable is fallen back on only after this long, once a period. */
  private static final Duration RECONNECTION = Duration.ofMillis(1_500);

  private static final Duration TROUBLE_PERIOD = Duration.ofSeconds(30);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private final Loop loop;
  private final Reads reads;
  private final AccountDetour detour;
  private final BackgroundRefresh background;
  private final Cache<Long, KnownAccount> accounts = Caches.bounded(CACHED_ACCOUNTS).build();

  private final Cache<Long, Boolean> deleted = Caches.bounded(CACHED_ACCOUNTS).build();
  private @Nullable Renewals renewals;

  /** When the last wait for a current replica began. */
  private long troubleNanos;

  public AccountCache(Loop loop, Reads reads) {
    this.troubleNanos = loop.nanoTime() - TROUBLE_PERIOD.toNanos();
    this.loop = loop;
    this.reads = reads;
    this.detour = reads.newDetour();
    this.background =
        new BackgroundRefresh(
            loop, accounts.asMap().keySet(), this::isOutdated, id -> ask(id, of(id)));
  }

  /**
   * Fails only if no replica has ever answered this edge about the group's account, or if those
   * that answer have all gone back to old disks. A rotation could then be of any age. A replica
   * that is older than the account has missed no rotation from before it fell behind. A group that
   * is not known has the default of every field.
   */
  public CompletableFuture<Group> group(long account, String name) {
    KnownAccount known = of(account);
    return refreshed(account, known, !known.knowsGroup(name)).thenApply(_ -> known.group(name));
  }

  /**
   * What {@link #group} would give at once and without asking anyone, or else null. Any thread may
   * ask.
   */
  public @Nullable Group freshGroup(long account, String name) {
    KnownAccount known = accounts.getIfPresent(account);
    if (known == null) {
      return null;
    }
    // The age is read first, so that the group is no older.
    Duration oldest = known.refresh.isDone() ? FRESH : USABLE;
    boolean isFresh = known.ageNanos(loop.nanoTime()) < oldest.toNanos();
    return isFresh && known.knowsGroup(name) ? known.group(name) : null;
  }

  /** A list by which to judge the token {@code serial}. Fails if there is none new enough. */
  public CompletableFuture<ApiTokens> apiTokens(long account, long serial) {
    KnownAccount known = of(account);
    boolean blind = !known.knowsApiToken(serial, loop.nanoTime());
    CompletableFuture<?> ready = refreshed(account, known, blind).copy();
    if (!ready.isDone()) {
      loop.schedule(MANAGEMENT_PATIENCE, () -> ready.complete(null));
    }
    return ready.thenApply(_ -> known.apiTokens(serial, loop.nanoTime()));
  }

  private CompletableFuture<?> refreshed(long account, KnownAccount known, boolean blind) {
    long nowNanos = loop.nanoTime();
    long ageNanos = known.ageNanos(nowNanos);
    if ((blind || ageNanos >= FRESH.toNanos()) && known.refresh.isDone()) {
      known.refresh = refresh(account, known);
    }
    return !blind && ageNanos < USABLE.toNanos() ? completedFuture(null) : known.refresh;
  }

  /**
   * The future does not fail. If no replica is current, what is known stands until the next
   * refresh.
   */
  private CompletableFuture<Void> refresh(long account, KnownAccount known) {
    long askedNanos = loop.nanoTime();
    return ask(account, known)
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

  /**
   * Learns from every replica that answers, and tells whether one was current. It does not fail.
   */
  private CompletableFuture<Boolean> ask(long account, KnownAccount known) {
    long askedNanos = loop.nanoTime();
    AccountQuery.Builder query = AccountQuery.newBuilder().setId(account).setEvenIfYounger(true);
    Renewals run = renewals;
    if (run != null) {
      query.setChangesAfter(run.through());
    }
    List<AccountView> views = new ArrayList<>();
    Predicate<AccountView> learnIsCurrent =
        view -> {
          views.add(view);
          known.learn(view, askedNanos);
          if (isCurrent(view)) {
            Renewals renewed = renewOthers(run, view, askedNanos);
            // The run may have named a change that this view is too early for.
            known.renewBy(view.getPublished() >= renewed.through() ? renewed : null);
            background.onAnswer(account, view.getChanged().getIdsList(), requireNonNull(renewals));
          }
          return isCurrent(view);
        };
    return reads
        .fromRouting(RoutingCalls.ACCOUNT, query.build(), learnIsCurrent)
        .handle((view, _) -> view != null && isCurrent(view))
        .thenCompose(isCurrent ->
            isCurrent
                ? completedFuture(true)
                : detour
                    .ask(query.build())
                    .thenApply(view -> view.filter(learnIsCurrent).isPresent()))
        .thenApply(isCurrent -> {
          known.isInDoubt |=
              !views.isEmpty() && views.stream().allMatch(AccountView::getHasGoneBack);
          return isCurrent;
        });
  }

  private boolean isOutdated(long account) {
    KnownAccount known = accounts.policy().getIfPresentQuietly(account);
    return known != null && !known.isRenewedBy(renewals);
  }

  /** Extends the run by which the view was asked for, or else starts one. */
  private Renewals renewOthers(@Nullable Renewals run, AccountView view, long askedNanos) {
    if (run == null || !view.hasChanged()) {
      renewals = new Renewals(view, askedNanos);
      return renewals;
    }
    accounts.getAllPresent(view.getChanged().getIdsList()).values().forEach(it -> it.renewBy(null));
    run.extend(view, askedNanos);
    return run;
  }

  /** A node that wakes from a pause finds its peers again in a moment. A partition lasts. */
  private boolean isWorthWaiting(KnownAccount known, long nowNanos) {
    if (!known.hasAllGroups || known.ageNanos(nowNanos) < USABLE.toNanos()) {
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
    if (AccountMap.isGoing(account)) {
      deleted.put(account.getId(), true);
    }
  }

  /** Whether this edge has acknowledged the account's deletion. Any thread may ask. */
  public boolean isDeleted(long account) {
    return deleted.asMap().containsKey(account);
  }

  /** Notes a change that this edge has just acknowledged. */
  public void learn(Group group) {
    of(group.getAccount()).learn(group);
  }

  private KnownAccount of(long account) {
    loop.checkOwner();
    return requireNonNull(
        accounts.get(account, _ -> new KnownAccount(loop.nanoTime() - USABLE.toNanos())));
  }
}
