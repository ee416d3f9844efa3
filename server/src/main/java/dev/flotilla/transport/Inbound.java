package dev.flotilla.transport;

import com.google.common.base.Enums;
import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.socket.DelayLine;
import dev.flotilla.wire.transport.Hello;
import dev.flotilla.wire.transport.Levels;
import dev.flotilla.wire.transport.Proof;
import dev.flotilla.wire.transport.Welcome;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that a peer has dialled. It takes that peer's messages and answers its calls. */
final class Inbound implements FrameSocket.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
  private static final Duration HANDSHAKE_TIME = Duration.ofSeconds(10);

  /**
   * While a frame is arriving, a sign of life goes back this often. A ping cannot do that job
   * alone, because it may be queued behind a large message.
   */
  static final long ALIVE_NANOS = Duration.ofMillis(100).toNanos();

  /** For one-way messages, which are mostly heartbeats. {@link Link} waits a little longer. */
  private static final long ONE_WAY_ALIVE_NANOS = Duration.ofMillis(250).toNanos();

  /** As {@link Link#SILENT_TICKS}, with room for a round trip, which this end has not measured. */
  private static final int SILENT_TICKS = Link.SILENT_TICKS + 6;

  private sealed interface State {}

  private record AwaitingHello() implements State {}

  private record AwaitingProof(Hello hello, Welcome welcome) implements State {}

  /** The dialler of a {@link QueryLink} speaks again once it has moved its end. */
  private record AwaitingMove(Hello hello) implements State {}

  private record Trusted(String peer) implements State {}

  private final LocalEnd endpoint;
  private final Channel channel;
  private final FrameSocket connection;
  private final BiConsumer<Hello, Inbound> onTrusted;
  private final Answers answers;
  private final Loop.Timer handshakeTimer;
  private State state = new AwaitingHello();
  private OpenCalls calls = new OpenCalls("");
  private long lastAliveNanos;

  /** The ticks since the peer was last heard in which a call was waiting for it. */
  private int silentTicks;

  Inbound(LocalEnd endpoint, Channel channel, BiConsumer<Hello, Inbound> onTrusted) {
    this.endpoint = endpoint;
    this.channel = channel;
    this.onTrusted = onTrusted;
    this.connection = new FrameSocket(endpoint, channel, this);
    this.answers = new Answers(endpoint, connection);
    this.handshakeTimer = endpoint.loop().schedule(HANDSHAKE_TIME, connection::abort);
    this.lastAliveNanos = endpoint.loop().nanoTime();
  }

  String remoteHost() {
    return channel.remoteAddress() instanceof InetSocketAddress it ? it.getHostString() : "";
  }

  FrameSocket connection() {
    return connection;
  }

  @Override
  public void onBytes() {
    silentTicks = 0;
  }

  @Override
  public void onPartOfFrame() {
    showLife(ALIVE_NANOS);
  }

  private void showLife(long periodNanos) {
    long now = endpoint.loop().nanoTime();
    if (state instanceof Trusted && now - lastAliveNanos >= periodNanos) {
      lastAliveNanos = now;
      connection.signal(FrameSocket.ALIVE);
    }
  }

  @Override
  public void onFrame(byte kind, long tag, int method, Buffer body) throws IOException {
    switch (state) {
      case Trusted(String peer) -> onTrustedFrame(peer, kind, tag, method, body);
      case AwaitingHello() when kind == FrameSocket.HELLO ->
          onHello(Messages.parse(Hello.parser(), body));
      case AwaitingProof(Hello hello, Welcome welcome) when kind == FrameSocket.PROOF -> {
        endpoint.handshake().verify(hello, welcome, Messages.parse(Proof.parser(), body));
        endpoint
            .handshake()
            .levels
            .join(connection, hello.getFrom(), hello.getLevels(), welcome.getLevels());
        if (hello.getLane().equals(QueryLink.LANE)) {
          state = new AwaitingMove(hello);
        } else {
          trust(hello);
        }
      }
      case AwaitingMove(Hello hello) when kind == FrameSocket.LEVEL -> {
        endpoint.handshake().levels.agree(hello.getFrom(), Messages.parse(Levels.parser(), body));
        trust(hello);
      }
      case AwaitingHello _, AwaitingProof _, AwaitingMove _ ->
          throw new IOException("it skipped the handshake");
    }
  }

  private void trust(Hello hello) {
    handshakeTimer.cancel();
    connection.trust();
    Enums.getIfPresent(Method.Lane.class, hello.getLane()).toJavaUtil().ifPresent(connection::suit);
    state = new Trusted(hello.getFrom());
    calls = new OpenCalls(hello.getFrom());
    onTrusted.accept(hello, this);
  }

  private void onHello(Hello hello) throws IOException {
    connection.checkCertificate(hello.getFrom());
    Welcome welcome = endpoint.handshake().welcome(hello);
    connection.write(FrameSocket.WELCOME, 0, 0, welcome);
    if (!welcome.getRefusal().isEmpty()) {
      throw new IOException(welcome.getRefusal());
    }
    state = new AwaitingProof(hello, welcome);
    Duration added = endpoint.addedRoundTrips().get(hello.getFrom());
    if (added != null) {
      DelayLine.install(endpoint.loop(), channel, added.dividedBy(2));
    }
  }

  private void onTrustedFrame(String peer, byte kind, long tag, int method, Buffer body)
      throws IOException {
    switch (kind) {
      case FrameSocket.PING -> connection.signal(FrameSocket.ALIVE);
      case FrameSocket.MESSAGE -> {
        showLife(ONE_WAY_ALIVE_NANOS);
        endpoint.handlers().receive(peer, method, body);
      }
      case FrameSocket.CALL -> endpoint.handlers().handle(peer, method, body, answers, tag);
      case FrameSocket.ANSWER, FrameSocket.FAILED -> calls.onFrame(kind, -tag, body);
      default -> throw new IOException("it sent a frame of unknown kind " + kind);
    }
  }

  /**
   * Whether it can carry a message of a lane that {@linkplain Method.Lane#returnsOn returns on} it.
   */
  boolean hasRoom(int bytes) {
    return connection.isOpen()
        && connection.hasRoom(Network.NOBODY, bytes, Answers.MAX_BACKLOG_BYTES);
  }

  void send(Call call) {
    connection.write(-calls.add(call), call);
  }

  void send(Method<?, ?> method, MessageLite message) {
    connection.write(FrameSocket.MESSAGE, 0, method.number(), message);
  }

  boolean isWaiting() {
    return calls.size() > 0;
  }

  void tick(long nowNanos) {
    calls.failOverdue(nowNanos);
    if (calls.size() > 0 && ++silentTicks >= SILENT_TICKS) {
      calls.failAll("it has fallen silent");
    }
  }

  void close(String reason) {
    connection.abort();
    calls.failAll(reason);
  }

  @Override
  public void onClosed(String reason) {
    handshakeTimer.cancel();
    calls.failAll(reason);
    LOG.debug("An accepted connection has ended: {}", reason);
  }
}
