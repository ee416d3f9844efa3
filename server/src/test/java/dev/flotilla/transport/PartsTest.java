package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Answers that arrive from many hosts at once. */
class PartsTest implements FrameSocket.Owner {
  private static final int ANSWER_BYTES = 1_000;

  private final List<Throwable> halts = new ArrayList<>();
  private final List<Byte> kinds = new ArrayList<>();
  private final FairPool pool = new FairPool(4 * ANSWER_BYTES);
  @AutoClose private final NettyLoop loop = new NettyLoop(halts::add);

  @Test
  void anAccountHoldsOnlyItsShareOfThem() {
    List<EmbeddedChannel> hosts = List.of(begin(1), begin(1), begin(1), begin(1), begin(2));
    assertThat(pool.totalDrawn()).isEqualTo(2 * ANSWER_BYTES + ANSWER_BYTES);

    hosts.forEach(host ->
        host.writeInbound(
            header(FrameSocket.ANSWER, ANSWER_BYTES - 1).writeZero(ANSWER_BYTES - 1)));

    assertThat(kinds)
        .containsExactly(
            FrameSocket.ANSWER,
            FrameSocket.ANSWER,
            FrameSocket.FAILED,
            FrameSocket.FAILED,
            FrameSocket.ANSWER);
    assertThat(pool.totalDrawn()).isZero();
    assertThat(halts).isEmpty();
  }

  @Test
  void aLostConnectionGivesItsRoomBack() {
    EmbeddedChannel host = begin(1);
    assertThat(pool.totalDrawn()).isEqualTo(ANSWER_BYTES);
    host.close();
    assertThat(pool.totalDrawn()).isZero();
  }

  private EmbeddedChannel begin(long account) {
    LocalEnd endpoint =
        new LocalEnd(
            loop,
            null,
            new Handshake("edge", Set.of(), "secret", FleetLevel.inMemory(Release.THIS)),
            new Handlers("edge", new SimpleMeterRegistry()),
            Map.of(),
            ANSWER_BYTES,
            new LinkMemory(pool, new FairPool(0), new FairPool(0)),
            new Buffer(),
            new Buffer());
    EmbeddedChannel channel = new EmbeddedChannel();
    FrameSocket connection = new FrameSocket(endpoint, channel, this);
    connection.trust();
    channel.pipeline().addLast(connection);
    channel.writeInbound(
        header(FrameSocket.PART, Parts.PREFIX_BYTES + 1)
            .writeInt(ANSWER_BYTES)
            .writeLong(account)
            .writeZero(1));
    return channel;
  }

  private static ByteBuf header(byte kind, int bodyBytes) {
    return Unpooled.buffer().writeInt(bodyBytes).writeByte(kind).writeLong(1).writeShort(0);
  }

  @Override
  public void onBytes() {}

  @Override
  public void onFrame(byte kind, long tag, int method, Buffer body) {
    kinds.add(kind);
  }

  @Override
  public void onClosed(String reason) {}
}
