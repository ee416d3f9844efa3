package dev.flotilla.object;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.Limits;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.move.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One object's streams between their requests, by baton. A baton is a random secret that works
 * once, and only here, so a forged or replayed one, or one from an earlier leader, finds nothing.
 */
final class IdleStreams {
  private static final int BATON_BYTES = 18;
  private static final int MAX_PACKED_BYTES = 1 << 20;

  private final Residents node;
  private final Map<String, Stream> streams = new HashMap<>(0);

  IdleStreams(Residents node) {
    this.node = node;
  }

  /** Keeps the stream until its next request or its time-out, and gives its new baton. */
  String suspend(Stream stream, boolean inTransaction, long memoryBytes) {
    byte[] secret = new byte[BATON_BYTES];
    node.context.random().nextBytes(secret);
    return keep(stream, Base64.getUrlEncoder().encodeToString(secret), inTransaction, memoryBytes);
  }

  void adopt(Stream stream, IdleStream packed) {
    stream.carried = packed.getState();
    keep(stream, packed.getBaton(), /* inTransaction= */ false, packed.getSerializedSize());
  }

  /** Empty unless all of them can go on elsewhere. */
  Optional<List<IdleStream>> pack() {
    return Optional.of(pack(_ -> true)).filter(packed -> packed.size() == streams.size());
  }

  /** A stream must not outlive its transaction, or the rest of that would commit by itself. */
  List<IdleStream> packPortable() {
    return pack(stream -> !stream.inTransaction);
  }

  /** No worker touches an idle stream's session, so the loop may read it. */
  private List<IdleStream> pack(Predicate<Stream> wanted) {
    List<IdleStream> packed = new ArrayList<>();
    long bytes = 0;
    for (Stream stream : streams.values()) {
      StreamState state =
          stream.connection == null ? stream.carried : stream.connection.session.pack();
      if (state != null && wanted.test(stream) && bytes <= MAX_PACKED_BYTES) {
        packed.add(IdleStream.newBuilder().setBaton(stream.baton).setState(state).build());
        bytes += packed.getLast().getSerializedSize();
      }
    }
    return packed;
  }

  boolean isInTransaction(String baton) {
    Stream stream = streams.get(baton);
    return stream != null && stream.inTransaction;
  }

  boolean hasTransaction() {
    return streams.values().stream().anyMatch(stream -> stream.inTransaction);
  }

  private String keep(Stream stream, String baton, boolean inTransaction, long memoryBytes) {
    Limits limits = node.context.limits();
    long idleMillis = inTransaction ? limits.idleTransactionMillis() : limits.idleStreamMillis();

    stream.baton = baton;
    stream.inTransaction = inTransaction;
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
