package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.flotilla.transport.socket.SocketBuffers;
import dev.flotilla.transport.socket.TlsRecords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The other end is Netty's own handler, and what it sends arrives cut at random places. */
class TlsRecordsTest implements TlsRecords.Ends {
  @TempDir private Path folder;
  private final Random random = new Random(0);
  private final EmbeddedChannel netty = new EmbeddedChannel();
  private final ByteBuf decrypted = Unpooled.buffer();
  private TlsRecords ours;

  @RepeatedTest(10)
  void bothEndsGetExactlyWhatTheOtherSent(RepetitionInfo run) throws IOException {
    random.setSeed(run.getCurrentRepetition());
    boolean dials = run.getCurrentRepetition() % 2 == 0;
    connect(dials);
    ByteBuf sent = Unpooled.buffer();
    for (int message = 0; message < 30; message++) {
      byte[] bytes = new byte[anySize()];
      random.nextBytes(bytes);
      sent.writeBytes(bytes);
      netty.writeAndFlush(Unpooled.wrappedBuffer(bytes));
      if (!dials) {
        deliver();
      }
      ours.encrypt(Unpooled.wrappedBuffer(bytes));
      deliver();
    }

    assertThat(decrypted).isEqualTo(sent);
    assertThat(drain(netty::readInbound)).isEqualTo(sent);
  }

  @Test
  void aChangedRecordEndsTheConnectionAndGivesNoBytes() throws IOException {
    connect(/* dials= */ false);
    deliver();
    netty.writeAndFlush(Unpooled.wrappedBuffer(new byte[100]));
    ByteBuf record = drain(netty::readOutbound);
    record.setByte(50, ~record.getByte(50));

    netty.writeAndFlush(Unpooled.wrappedBuffer(new byte[100]));
    ByteBuf sound = drain(netty::readOutbound);

    // The engine first has its alert sent, and fails at its next use.
    ours.decrypt(record);
    assertThatException().isThrownBy(netty::checkException).withMessageContaining("BAD_RECORD_MAC");
    assertThatIOException().isThrownBy(() -> ours.decrypt(sound));
    assertThat(decrypted.readableBytes()).isZero();
  }

  @AfterEach
  void close() {
    ours.close();
    netty.close();
    netty.releaseOutbound();
  }

  private void connect(boolean dials) throws IOException {
    Identity.Tls tls = TlsTest.issue("a", folder);
    var engine = (dials ? tls.dialling() : tls.accepting()).newEngine(netty.alloc());
    ours = new TlsRecords(engine, SocketBuffers.ofThisThread(), this);
    netty.pipeline().addLast((dials ? tls.accepting() : tls.dialling()).newHandler(netty.alloc()));
  }

  private void deliver() throws IOException {
    for (ByteBuf bytes; (bytes = drain(netty::readOutbound)).isReadable(); ) {
      while (bytes.isReadable()) {
        ours.decrypt(bytes.readSlice(Math.min(anySize(), bytes.readableBytes())));
      }
    }
  }

  private int anySize() {
    return 1 + random.nextInt(1 << random.nextInt(20));
  }

  private static ByteBuf drain(Supplier<ByteBuf> queue) {
    ByteBuf all = Unpooled.buffer();
    for (ByteBuf next; (next = queue.get()) != null; next.release()) {
      all.writeBytes(next);
    }
    return all;
  }

  @Override
  public void onDecrypted(ByteBuf bytes) {
    decrypted.writeBytes(bytes);
  }

  @Override
  public void onEncrypted(ByteBuf bytes) {
    netty.pipeline().fireChannelRead(Unpooled.copiedBuffer(bytes)).fireChannelReadComplete();
  }
}
