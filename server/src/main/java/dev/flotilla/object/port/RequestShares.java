package dev.flotilla.object.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a host keeps, by tenant, wherever they wait. A large one counts as several, so
 * this bounds their bytes too. It belongs to the loop.
 */
public final class RequestShares {
  private static final int MAX_WEIGHT = 8_192;
  private static final int BYTES_PER_WEIGHT = 32 << 10;

  private final Loop clock;
  private final FairPool pool;

  public RequestShares(Loop clock, HeapPool heap) {
    this.pool = heap.newChild((long) MAX_WEIGHT * BYTES_PER_WEIGHT, FairShare.HALF);
    this.clock = clock;
  }

  /**
   * Charges a call for a wait that comes before its object, and takes that wait off its time.
   * Throws {@code OVERLOADED} instead if its tenant has no room.
   */
  public <T> CompletableFuture<T> during(QueryCall call, Supplier<CompletableFuture<T>> wait) {
    return during(call, FairShare.HALF, wait);
  }

  /** The same, within that share of the host's requests. */
  public <T> CompletableFuture<T> during(
      QueryCall call, FairShare share, Supplier<CompletableFuture<T>> wait) {
    Failure refusal = refusal(call.tenant(), share);
    if (refusal != null) {
      throw refusal;
    }
    CompletableFuture<T> waited = wait.get();
    Tenant tenant = call.tenant();
    long sinceNanos = clock.nanoTime();
    int weight = draw(tenant, call.requests.size());
    return waited.whenComplete((_, _) -> {
      giveBack(tenant, weight);
      long leftMillis = call.patienceMillis - NANOSECONDS.toMillis(clock.nanoTime() - sinceNanos);
      call.patienceMillis = (int) Math.max(0, leftMillis);
    });
  }

  public boolean hasRoom(Tenant tenant, FairShare share) {
    return pool.hasRoomFor(tenant, share);
  }

  /** Null if the tenant is within that share. */
  public @Nullable Failure refusal(Tenant tenant, FairShare share) {
    return hasRoom(tenant, share)
        ? null
        : Code.OVERLOADED.because(
            "the database or its account has its share of requests on the database's host");
  }

  /** Gives the weight of a request that keeps this many bytes. */
  public int draw(Tenant tenant, long bytes) {
    int weight = (int) (1 + bytes / BYTES_PER_WEIGHT);
    pool.overdraw(tenant, (long) weight * BYTES_PER_WEIGHT);
    return weight;
  }

  public void giveBack(Tenant tenant, int weight) {
    pool.giveBack(tenant, (long) weight * BYTES_PER_WEIGHT);
  }

  public long totalWeight() {
    return pool.totalDrawn() / BYTES_PER_WEIGHT;
  }
}
