package dev.flotilla.host.leader;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.placer.HandedStreams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a leader's idle streams to its successor, each of them once. */
public final class StreamSender {
  /** A part is larger only if it has one stream. */
  private static final int PART_BYTES = 4 << 20;

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Network network;
  private final int shard;

  /** The successor, from when the streams are packed for it until the hand-over is given up. */
  private @Nullable String recipient;

  /** The batons of the streams that it has been sent. */
  private final Set<String> sentBatons = new HashSet<>();

  public StreamSender(Network network, int shard) {
    this.network = network;
    this.shard = shard;
  }

  /** Divides idle streams among the messages that take them to another leader. */
  public static <T extends MessageLite> List<List<T>> partsOf(List<T> streams) {
    List<List<T>> parts = new ArrayList<>();
    long bytes = 0;
    for (T stream : streams) {
      if (parts.isEmpty() || bytes + stream.getSerializedSize() > PART_BYTES) {
        parts.add(new ArrayList<>());
        bytes = 0;
      }
      parts.getLast().add(stream);
      bytes += stream.getSerializedSize();
    }
    return parts;
  }

  /** The smallest go first, in case there is no time for all. */
  public CompletableFuture<Void> send(String successor, Map<Route, List<IdleStream>> byRoute) {
    recipient = successor;
    List<HandedStreams.Streams> streams = new ArrayList<>();
    byRoute.forEach((route, idle) -> {
      for (IdleStream stream : idle) {
        if (sentBatons.add(stream.getBaton())) {
          streams.add(
              HandedStreams.Streams.newBuilder().setRoute(route).addStreams(stream).build());
        }
      }
    });
    streams.sort(comparingInt(HandedStreams.Streams::getSerializedSize));
    CompletableFuture<?> sent = completedFuture(null);
    for (List<HandedStreams.Streams> part : partsOf(streams)) {
      HandedStreams handed =
          HandedStreams.newBuilder().setShard(shard).addAllDatabases(part).build();
      sent =
          sent.thenCompose(
              _ -> network.call(successor, FleetCalls.HAND_OFF_STREAMS, handed, TIMEOUT));
    }
    return sent.thenRun(() -> {});
  }

  /** For streams that a move brings, in case the others have been sent. It never fails. */
  public CompletableFuture<Void> sendLate(Route route, List<IdleStream> streams) {
    return recipient == null
        ? completedFuture(null)
        : send(recipient, Map.of(route, streams)).exceptionally(_ -> null);
  }

  /** The hand-over has been given up. */
  public void reset() {
    recipient = null;
    sentBatons.clear();
  }
}
