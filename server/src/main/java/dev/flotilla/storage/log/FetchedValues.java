package dev.flotilla.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What other threads have lately read of the tables for the loop. The loop changes it, and any
 * thread reads it.
 *
 * <p>The tables change only by taking in a layer of the {@link Overlay}. That layer hides the keys
 * that it changes, and they are forgotten here before it is dropped. A key is entered before its
 * read begins, so a read that is still under way is forgotten too.
 */
final class FetchedValues implements View {
  /** Over a second's fetches from a slow disk. */
  static final int MAX_KEYS = 4_096;

  /** A larger value is left to the tables' own cache. */
  private static final int MAX_VALUE_BYTES = 4 << 10;

  private record Address(Space space, ByteString key) {}

  /** The bytes are null if the tables lack the key. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Value(byte @Nullable [] bytes) {}

  private final View tables;
  private final Map<Address, CompletableFuture<Optional<Value>>> reads = new ConcurrentHashMap<>();
  private final Queue<Address> oldestFirst = new ArrayDeque<>();

  FetchedValues(View tables) {
    this.tables = tables;
  }

  /** Completes on one of those threads, unless the key has been fetched already. */
  CompletableFuture<?> fetch(Space space, byte[] key, Executor threads) {
    Address address = new Address(space, ByteString.copyFrom(key));
    CompletableFuture<Optional<Value>> read = reads.get(address);
    if (read == null) {
      if (oldestFirst.size() == MAX_KEYS) {
        reads.remove(oldestFirst.remove());
      }
      read = CompletableFuture.supplyAsync(() -> read(address), threads);
      reads.put(address, read);
      oldestFirst.add(address);
    }
    return read;
  }

  private Optional<Value> read(Address address) {
    byte[] bytes = tables.get(address.space, address.key.toByteArray());
    return bytes != null && bytes.length > MAX_VALUE_BYTES
        ? Optional.empty()
        : Optional.of(new Value(bytes));
  }

  /** For a key that no layer hides. */
  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    CompletableFuture<Optional<Value>> read =
        reads.isEmpty()
            ? null
            : reads.get(new Address(space, UnsafeByteOperations.unsafeWrap(key)));
    Value value = read == null ? null : read.getNow(Optional.empty()).orElse(null);
    if (value == null) {
      return tables.get(space, key);
    }
    return value.bytes == null ? null : value.bytes.clone();
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return tables.scan(space, from, until);
  }

  void forget(BiPredicate<Space, byte[]> isChanged) {
    oldestFirst.removeIf(
        it -> isChanged.test(it.space, it.key.toByteArray()) && reads.remove(it) != null);
  }
}
