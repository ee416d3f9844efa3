package dev.flotilla.edge.locate;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.flotilla.catalog.TokenLists;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.ApiTokens;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What an edge has heard of one account, and how old that is. Only the loop changes it. */
final class KnownAccount {
  /** However this edge or its replica is cut off, no API token outlives its revocation longer. */
  private static final Duration REVOCATION_BOUND = Duration.ofSeconds(30);

  /**
   * An older answer is asked for again, so that a replica whose copy is wrong misleads no longer.
   */
  private static final Duration RENEWABLE = Duration.ofSeconds(20);

  @Nullable ApiTokens apiTokens;

  // Other threads read these, and hasAllGroups.
  final Map<String, Group> groups = new ConcurrentHashMap<>();
  volatile CompletableFuture<?> refresh = completedFuture(null);
  volatile long askedAtNanos;

  /** The renewals that vouch for the last answer, from when it came until they name a change. */
  private volatile @Nullable Renewals renewals;

  /** Until then, every revocation that {@link #apiTokens} may lack is within the bound. */
  private long trustedUntilNanos;

  /** A replica has listed the groups, so one that is missing here does not exist. */
  volatile boolean hasAllGroups;

  /**
   * Only replicas that have gone back answered last, so a rotation may have been lost with them.
   */
  volatile boolean isInDoubt;

  KnownAccount(long askedAtNanos) {
    this.askedAtNanos = askedAtNanos;
    this.trustedUntilNanos = askedAtNanos;
  }

  /** Any thread may ask. */
  long ageNanos(long nowNanos) {
    long ownNanos = nowNanos - askedAtNanos;
    Renewals run = renewals;
    if (run == null || ownNanos >= RENEWABLE.toNanos()) {
      return ownNanos;
    }
    long renewedNanos = nowNanos - run.askedAtNanos();
    // The loop may have named a change, and then extended the run, between the two reads.
    return run.equals(renewals) ? Math.min(ownNanos, renewedNanos) : ownNanos;
  }

  boolean isRenewedBy(@Nullable Renewals run) {
    return run != null && run.equals(renewals);
  }

  void renewBy(@Nullable Renewals next) {
    trustedUntilNanos = trustedUntilNanos();
    renewals = next;
  }

  private long trustedUntilNanos() {
    Renewals run = renewals;
    return run == null
        ? trustedUntilNanos
        : Renewals.later(trustedUntilNanos, run.confirmedNanos() + REVOCATION_BOUND.toNanos());
  }

  boolean knowsGroup(String name) {
    return !isInDoubt && (hasAllGroups || groups.containsKey(name));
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
    return trustedUntilNanos() - nowNanos > 0;
  }

  /** The list of API tokens had every change that was acknowledged before {@code nanos}. */
  void confirm(long nanos) {
    trustedUntilNanos = Renewals.later(trustedUntilNanos, nanos + REVOCATION_BOUND.toNanos());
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
    if (view.getHasGoneBack()) {
      return;
    }
    if (!view.getPredatesAccount()) {
      Set<String> listed = view.getGroupsList().stream().map(Group::getName).collect(toSet());
      groups
          .values()
          .removeIf(
              it -> !listed.contains(it.getName()) && it.getSequence() <= view.getPublished());
      view.getGroupsList().forEach(this::learn);
      learn(view.getAccount().getApiTokens());
      confirm(Renewals.confirmedBy(view, askedNanos));
    }
    hasAllGroups = true;
    isInDoubt = false;
  }

  private static Failure unheard() {
    return Code.UNAVAILABLE.because("no routing replica can say whether the token is current");
  }
}
