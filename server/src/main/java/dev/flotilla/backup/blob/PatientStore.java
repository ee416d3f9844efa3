package dev.flotilla.backup.blob;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A bucket for a long job, such as a restore, whose reads outlast a spell of refusals or a short
 * outage. Until the bucket has answered once, it fails at once, since a setting may be wrong.
 */
public final class PatientStore implements BlobStore {
  /** The pauses double, and add up to about a minute. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(250);

  private static final int PAUSES = 8;

  private final BlobStore store;
  private final Threads threads;
  private volatile boolean hasAnswered;

  private PatientStore(BlobStore store, Threads threads) {
    this.store = store;
    this.threads = threads;
  }

  /** A folder's errors do not pass by themselves, so it is left as it is. */
  public static BlobStore of(BlobStore store, Threads threads) {
    return store.isBucket() ? new PatientStore(store, threads) : store;
  }

  @Override
  public boolean isBucket() {
    return true;
  }

  @Override
  public void put(String folder, String name, byte[] content) {
    store.put(folder, name, content);
  }

  @Override
  public byte[] get(String folder, String name) {
    return read(() -> store.get(folder, name));
  }

  @Override
  public boolean has(String folder, String name) {
    return read(() -> store.has(folder, name));
  }

  @Override
  public Stream<Listed> list(String folder, String after) {
    return read(() -> store.list(folder, after));
  }

  @Override
  public Stream<Listed> listStartingWith(String folder, String start) {
    return read(() -> store.listStartingWith(folder, start));
  }

  @Override
  public void delete(String folder, List<String> names) {
    store.delete(folder, names);
  }

  private <T> T read(Supplier<T> request) {
    for (int pauses = 0; ; pauses++) {
      try {
        T answer = request.get();
        hasAnswered = true;
        return answer;
      } catch (Failure failure) {
        if (failure.code() != Code.UNAVAILABLE || !hasAnswered) {
          throw failure;
        }
        if (pauses == PAUSES) {
          hasAnswered = false;
          throw failure;
        }
      }
      threads.sleep(FIRST_PAUSE.multipliedBy(1L << pauses));
    }
  }
}
