package dev.flotilla.edge.query;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Pieces;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A download that breaks off soon after its client's access has ended, however slowly it goes. */
public final class CheckedPieces implements Pieces {
  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop clock;
  private final Pieces download;
  private final Supplier<CompletableFuture<Void>> checkAccess;
  private long checkedNanos;
  private boolean closed;

  /** Access was last checked at {@code checkedNanos}. */
  public CheckedPieces(
      Loop clock,
      Pieces download,
      long checkedNanos,
      Supplier<CompletableFuture<Void>> checkAccess) {
    this.clock = clock;
    this.download = download;
    this.checkedNanos = checkedNanos;
    this.checkAccess = checkAccess;
  }

  @Override
  public boolean hasNext() {
    return download.hasNext();
  }

  @Override
  public CompletableFuture<byte[]> next() {
    if (clock.nanoTime() - checkedNanos < PERIOD_NANOS) {
      return download.next();
    }
    return checkAccess
        .get()
        .thenCompose(_ -> {
          if (closed) {
            throw Code.UNAVAILABLE.because("the download has ended");
          }
          checkedNanos = clock.nanoTime();
          return download.next();
        });
  }

  @Override
  public void close() {
    closed = true;
    download.close();
  }
}
