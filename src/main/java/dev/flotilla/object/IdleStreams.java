package dev.flotilla.object;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.Limits;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One object's streams between their requests, by baton. A baton is a random secret that works
 * once, and only here, so a forged or replayed one, or one from an earlier leader, finds nothing.
 */
final class IdleStreams {
  private static final int BATON_BYTES = 18;

  private final Residents node;
  private final Map<String, Stream> streams = new HashMap<>(0);

  IdleStreams(Residents node) {
    this.node = node;
  }

  /** Keeps the stream until its next request or its time-out, and gives its new baton. */
  String suspend(Stream stream, boolean inTransaction, long memoryBytes) {
    byte[] secret = new byte[BATON_BYTES];
    node.context.random().nextBytes(secret);
    Limits limits = node.context.limits();
    long idleMillis = inTransaction ? limits.idleTransactionMillis() : limits.idleStreamMillis();

    stream.baton = Base64.getUrlEncoder().encodeToString(secret);
    stream.idleBytes = memoryBytes;
    stream.expiry =
        node.context
            .loop()
            .schedule(Duration.ofMillis(idleMillis), () -> stream.object.expire(stream));
    streams.put(stream.baton, stream);
    node.onSuspended(stream);
    return stream.baton;
  }

  @Nullable Stream resume(String baton) {
    Stream stream = streams.remove(baton);
    if (stream != null) {
      requireNonNull(stream.expiry).cancel();
      node.onResumed(stream);
    }
    return stream;
  }

  long oldestSnapshot() {
    return streams.values().stream()
        .mapToLong(stream -> stream.snapshotVersion)
        .min()
        .orElse(Stream.NO_SNAPSHOT);
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  void clear() {
    List.copyOf(streams.keySet()).forEach(this::resume);
  }
}
