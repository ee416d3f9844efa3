package dev.flotilla.edge.operation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.auth.KeySet;
import dev.flotilla.edge.JwksOrigins;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The keys that an edge has fetched from sign-in providers. Use it on the node's loop. */
public final class ProviderKeys {
  private static final int CACHED_URLS = 1_000;
  private static final int FETCHES = 32;

  /** Older keys are fetched again before they are used. */
  private static final Duration FRESH = Duration.ofMinutes(10);

  /** If the provider cannot be reached, its keys are used for this long. */
  private static final Duration USABLE = Duration.ofHours(1);

  /** Between fetches of one URL, since anybody can send a JWT that names an unknown key. */
  private static final Duration PAUSE = Duration.ofSeconds(30);

  /** Fetches a URL, off the loop. Its failures tell nothing of what was answered. */
  public interface Fetcher {
    CompletableFuture<KeySet> fetch(JwksOrigins.Place place);
  }

  /** By account too, so that no tenant can keep another's provider from being asked. */
  private record Key(long account, JwksOrigins.Place place) {}

  private static final class Provider {
    @Nullable KeySet keys;
    long fetchedNanos;
    long triedNanos;

    /** The last fetch, which gives why it failed, or else nothing. */
    @Nullable CompletableFuture<String> fetch;
  }

  private final Loop loop;
  private final Fetcher fetcher;
  private final Cache<Key, Provider> providers = Caches.bounded(CACHED_URLS).build();
  private final Places places =
      new Places(FETCHES, FairShare.HALF, "too many providers' keys are being fetched");

  public ProviderKeys(Loop loop, Fetcher fetcher) {
    this.loop = loop;
    this.fetcher = fetcher;
  }

  /** The keys by which to judge a JWT that names {@code keyId}. */
  CompletableFuture<KeySet> get(long account, JwksOrigins.Place place, @Nullable String keyId) {
    Provider provider = requireNonNull(providers.get(new Key(account, place), _ -> new Provider()));
    KeySet known = provider.keys;
    if (known != null && known.has(keyId) && isWithin(FRESH, provider.fetchedNanos)) {
      return completedFuture(known);
    }
    if (provider.fetch == null
        || (provider.fetch.isDone() && !isWithin(PAUSE, provider.triedNanos))) {
      provider.fetch = fetch(Tenant.of(account), place, provider);
    }
    return provider.fetch.thenApply(problem -> {
      KeySet keys = provider.keys;
      if (keys == null
          || !isWithin(USABLE, provider.fetchedNanos)
          || (!problem.isEmpty() && !keys.has(keyId))) {
        throw Code.UNAVAILABLE.because("the provider's keys cannot be fetched: " + problem);
      }
      return keys;
    });
  }

  private CompletableFuture<String> fetch(
      Tenant tenant, JwksOrigins.Place place, Provider provider) {
    places.take(tenant);
    long startNanos = loop.nanoTime();
    provider.triedNanos = startNanos;
    return fetcher
        .fetch(place)
        .handleAsync(
            (keys, thrown) -> {
              places.giveBack(tenant);
              if (thrown != null) {
                return Failure.of(thrown).getMessage();
              }
              provider.keys = keys;
              provider.fetchedNanos = startNanos;
              return "";
            },
            loop);
  }

  private boolean isWithin(Duration time, long sinceNanos) {
    return loop.nanoTime() - sinceNanos < time.toNanos();
  }
}
