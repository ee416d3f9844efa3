package dev.flotilla.backup.blob;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A store whose failed reads are judged. Stores report rot and cold storage as they do an outage,
 * so an object that keeps failing while others can be read is taken for damaged: its read fails
 * with {@code CONFLICT}, as for a wrong checksum.
 *
 * <p>For a long job, such as a restore, reads also outlast a spell of refusals or a short outage of
 * a bucket. Until the bucket has answered once, they fail at once, since a setting may be wrong.
 */
public final class PatientStore implements BlobStore {
  /** The pauses double, and add up to about a minute. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(250);

  private static final int PAUSES = 8;

  /** After each of so many last tries, another object must have been read. */
  private static final int CONTRASTS = 6;

  private final BlobStore store;
  private final Threads threads;
  private final boolean waits;
  private final Function<String, List<String>> foldersNear;
  private volatile boolean hasAnswered;

  /** By path, the objects that a job has waited its minute for. A node's may have been replaced. */
  private final Map<String, Failure> damaged = new ConcurrentHashMap<>();

  private PatientStore(
      BlobStore store, Threads threads, boolean waits, Function<String, List<String>> foldersNear) {
    this.store = store;
    this.threads = threads;
    this.waits = waits;
    this.foldersNear = foldersNear;
  }

  /**
   * A folder's errors do not pass by themselves, so nothing waits for one.
   *
   * @param foldersNear gives, for an object's folder, those in which to look for another object
   */
  public static BlobStore forJob(
      BlobStore store, Threads threads, Function<String, List<String>> foldersNear) {
    return new PatientStore(store, threads, store.isBucket(), foldersNear);
  }

  /** It never waits, since a node tries again by itself. */
  public static BlobStore forNode(
      BlobStore store, Threads threads, Function<String, List<String>> foldersNear) {
    return new PatientStore(store, threads, /* waits= */ false, foldersNear);
  }

  @Override
  public boolean isBucket() {
    return store.isBucket();
  }

  @Override
  public Optional<String> warning() {
    return store.warning();
  }

  @Override
  public void put(String folder, String name, byte[] content) {
    store.put(folder, name, content);
  }

  @Override
  public byte[] get(String folder, String name) {
    String path = folder + "/" + name;
    Failure known = damaged.get(path);
    if (known != null) {
      throw known;
    }
    try {
      return read(
          () -> store.get(folder, name),
          () -> canReadAnother(folder, name),
          "the backup's object " + path);
    } catch (Failure failure) {
      if (waits && failure.code() == Code.CONFLICT) {
        damaged.put(path, failure);
      }
      throw failure;
    }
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
  public Page listPage(String folder, String after) {
    return read(() -> store.listPage(folder, after));
  }

  @Override
  public void purge(String folder, long beforeMillis) {
    store.purge(folder, beforeMillis);
  }

  @Override
  public void delete(String folder, List<String> names) {
    store.delete(folder, names);
  }

  private <T> T read(Supplier<T> request) {
    return read(request, () -> false, "");
  }

  private <T> T read(Supplier<T> request, BooleanSupplier othersWork, String object) {
    int contrasts = 0;
    for (int pauses = 0; ; pauses++) {
      try {
        T answer = request.get();
        hasAnswered = true;
        return answer;
      } catch (Failure failure) {
        if (failure.code() != Code.UNAVAILABLE) {
          throw failure;
        }
        contrasts = othersWork.getAsBoolean() ? contrasts + 1 : 0;
        if (pauses == PAUSES && contrasts >= CONTRASTS) {
          throw Code.CONFLICT.because(
              object + " cannot be read, though others can: " + failure.getMessage());
        }
        if (pauses == PAUSES || (contrasts == 0 && !(waits && hasAnswered))) {
          hasAnswered = false;
          throw object.isEmpty()
              ? failure
              : Code.UNAVAILABLE.because(object + " cannot be read now: " + failure.getMessage());
        }
      }
      if (waits) {
        threads.sleep(FIRST_PAUSE.multipliedBy(1L << pauses));
      }
    }
  }

  private boolean canReadAnother(String folder, String name) {
    try {
      return foldersNear.apply(folder).stream()
          .anyMatch(near ->
              store.listPage(near, "").objects().reversed().stream()
                  .map(Listed::name)
                  .filter(other -> !(near.equals(folder) && other.equals(name)))
                  .limit(1)
                  .anyMatch(other -> canRead(near, other)));
    } catch (Failure _) {
      return false;
    }
  }

  private boolean canRead(String folder, String name) {
    try {
      var _ = store.get(folder, name);
      return true;
    } catch (Failure _) {
      return false;
    }
  }
}
