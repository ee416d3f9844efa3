package dev.flotilla.edge.operation;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.primitives.Longs;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Issuer;
import dev.flotilla.auth.KeySet;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.query.Access;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.limits.TokenBucket;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Exchanges outside providers' JWTs for user tokens. Use it on the node's loop. */
public final class SignIns {
  private static final Duration LIFETIME = Duration.ofMinutes(15);

  // Anybody may have an app key, and a check takes a millisecond. So one app's callers can use up
  // only a part of what its organization may ask of an edge.
  private static final int PER_SECOND_OF_DATABASE = 50;
  private static final int PER_SECOND_OF_ACCOUNT = 250;
  private static final Duration BURST = Duration.ofSeconds(2);
  private static final int TRACKED_TENANTS = 10_000;

  /** For the checks that wait for a background thread. */
  private static final int CHECKS = 256;

  /** A user token. */
  public record UserSession(String jwt, long expiresAtSeconds) {
    @Override
    public String toString() {
      return "a user token";
    }
  }

  private final Edge edge;
  private final NodeContext context;
  private final ProviderKeys providers;
  private final Cache<Tenant, TokenBucket> rates = Caches.bounded(TRACKED_TENANTS).build();
  private final Places checks = new Places(CHECKS, FairShare.HALF, "too many users are signing in");

  public SignIns(Edge edge, ProviderKeys.Fetcher fetcher) {
    this.edge = edge;
    this.context = edge.context();
    this.providers = new ProviderKeys(context.loop(), fetcher);
  }

  /** {@code access} is that of {@code key}, which must still open its database. */
  public CompletableFuture<UserSession> signIn(Access access, Claims.AppKey key, String jwt) {
    admit(access.tenant());
    String keyId = KeySet.keyIdOf(jwt);
    Issuer issuer = key.issuer();
    return edge.queries()
        .recheck(access)
        .thenCompose(_ ->
            issuer.jwksUrl().isEmpty()
                ? check(key, jwt, () -> KeySet.parse(issuer.jwks()))
                : providers
                    .get(
                        key.account(), edge.settings().jwksOrigins().check(issuer.jwksUrl()), keyId)
                    .thenCompose(keys -> check(key, jwt, () -> keys)))
        .thenApply(vouched -> {
          long expiresAtSeconds =
              Longs.min(
                  context.loop().wallMillis() / 1000 + LIFETIME.toSeconds(),
                  vouched.expiresAtSeconds(),
                  access.token().expiresAtSeconds());
          Claims user = new Claims.User(key.database(), key.changes(), vouched.identity());
          return new UserSession(edge.tokens().mint(user, expiresAtSeconds), expiresAtSeconds);
        });
  }

  private CompletableFuture<Issuer.Vouched> check(
      Claims.AppKey key, String jwt, Supplier<KeySet> keys) {
    Tenant tenant = Tenant.of(key.account());
    long nowMillis = context.loop().wallMillis();
    checks.take(tenant);
    return context
        .offload(() -> key.issuer().verify(jwt, keys.get(), nowMillis))
        .whenComplete((_, _) -> checks.giveBack(tenant));
  }

  private void admit(Tenant database) {
    long now = context.loop().nanoTime();
    List<TokenBucket> buckets =
        List.of(
            bucket(database, PER_SECOND_OF_DATABASE, now),
            bucket(Tenant.of(database.account()), PER_SECOND_OF_ACCOUNT, now));
    if (buckets.stream().anyMatch(it -> it.debtNanos(now) > 0)) {
      throw Code.OVERLOADED.because("too many users are signing in");
    }
    buckets.forEach(it -> it.take(1, now));
  }

  private TokenBucket bucket(Tenant tenant, int perSecond, long nowNanos) {
    return requireNonNull(rates.get(tenant, _ -> new TokenBucket(perSecond, BURST, nowNanos)));
  }
}
