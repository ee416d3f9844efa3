package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each test is one task of the loop, so nothing that it queues is sent meanwhile. */
class WaitingAnswersTest implements FrameSocket.Owner {
  private static final int MIB = 1 << 20;
  private static final byte[] LARGE = new byte[2 * MIB];

  private final NettyLoop loop = new NettyLoop(_ -> {});
  private final HeapPool heap = Limits.DEFAULT.newHeapPool();
  private final LocalEnd endpoint =
      new LocalEnd(
          loop,
          null,
          new Handshake("host", Set.of(), "secret", FleetLevel.inMemory(Release.THIS)),
          new Handlers("host", new SimpleMeterRegistry()),
          Map.of(),
          96 * MIB,
          LinkMemory.in(heap, 96 * MIB),
          new Buffer(),
          new Buffer());
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void allOfANodesConnectionsShareOneBound() {
    inOneTask(() -> {
      List<Answers> links =
          Stream.generate(() -> new Answers(endpoint, connect())).limit(16).toList();
      for (int i = 0; i < 2_000; i++) {
        links.get(i % links.size()).answer(i, 1, "heavy", Buffer.wrap(LARGE));
      }

      assertThat(heap.total()).isBetween(160L * MIB, 171L * MIB);
      assertThat(isQueued(links.getFirst(), 1, "sibling", MIB)).isTrue();
      assertThat(isQueued(links.getFirst(), 2, "another's", 32 * MIB)).isTrue();
    });
  }

  @Test
  void largeMessagesOfManyAccountsLeaveTheRoomThatIsKeptForSmallOnes() {
    byte[] huge = new byte[20 * MIB];
    inOneTask(() -> {
      FrameSocket link = connect();
      for (long account = 1; account <= 24; account++) {
        if (link.hasRoom(account, huge.length, LocalEnd.MAX_BACKLOG_BYTES)) {
          link.write(FrameSocket.ANSWER, account, 0, account, "db", Buffer.wrap(huge));
        }
      }

      assertThat(link.hasRoom(99, 100, LocalEnd.MAX_BACKLOG_BYTES)).isTrue();
      assertThat(link.hasRoom(99, MIB, LocalEnd.MAX_BACKLOG_BYTES)).isTrue();
    });
  }

  @Test
  void aDatabasesAnswerPassesItsSiblingsBacklog() {
    SendQueue queue = new SendQueue(endpoint.memory());
    for (int tag = 1; tag <= 50; tag++) {
      queue.add(
          new SendQueue.Message(
              FrameSocket.ANSWER, tag, 0, new Tenant(1, "heavy"), Buffer.wrap(LARGE)));
    }
    queue.add(
        new SendQueue.Message(
            FrameSocket.ANSWER, 99, 0, new Tenant(1, "quiet"), Buffer.wrap(new byte[50_000])));

    assertThat(queue.first().tag).isEqualTo(99);
    while (queue.first() != null) {
      queue.onSent(queue.first().leftBytes());
    }
    assertThat(heap.total()).isZero();
  }

  private boolean isQueued(Answers link, long account, String database, int bytes) {
    long before = heap.total();
    link.answer(0, account, database, Buffer.wrap(new byte[bytes]));
    return heap.total() == before + bytes;
  }

  private FrameSocket connect() {
    EmbeddedChannel channel = new EmbeddedChannel();
    FrameSocket connection = new FrameSocket(endpoint, channel, this);
    channel.pipeline().addLast(connection);
    channels.add(channel);
    return connection;
  }

  private void inOneTask(Runnable test) {
    CompletableFuture.runAsync(
            () -> {
              test.run();
              channels.forEach(EmbeddedChannel::close);
              assertThat(heap.total()).as("what closed connections hold").isZero();
            },
            loop)
        .join();
  }

  @Override
  public void onBytes() {}

  @Override
  public void onFrame(byte kind, long tag, int method, Buffer body) {}

  @Override
  public void onClosed(String reason) {}
}
