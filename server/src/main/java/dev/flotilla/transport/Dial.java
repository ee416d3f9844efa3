package dev.flotilla.transport;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transport.socket.DelayLine;
import dev.flotilla.wire.transport.Hello;
import dev.flotilla.wire.transport.Proof;
import dev.flotilla.wire.transport.Welcome;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a link to reach its peer, and then the connection that came of it. Once it has
 * been abandoned, it tells the link nothing more.
 */
final class Dial implements FrameSocket.Owner {
  /** A fresh attempt finds a healed network sooner than the kernel's ever slower retries would. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** Whom it is for. */
  interface Listener {
    default void onConnected(long roundTripNanos) {}

    default void onRefused() {}

    void onOpen(FrameSocket opened);

    default void onHeard() {}

    void onFrame(FrameSocket from, byte kind, long tag, int method, Buffer body) throws IOException;

    void onLost(String reason);
  }

  private final LocalEnd endpoint;
  private final Listener link;
  private final Hello hello;
  private final @Nullable Duration addedRoundTrip;
  private @Nullable DelayLine delay;
  private @Nullable FrameSocket connection;
  private boolean trusted;
  private boolean abandoned;

  Dial(LocalEnd endpoint, Listener link, Hello hello) {
    this.endpoint = endpoint;
    this.link = link;
    this.hello = hello;
    this.addedRoundTrip = endpoint.addedRoundTrips().get(hello.getTo());
  }

  /** The name is looked up anew each time, and off the loop, because that can block. */
  void start(InetSocketAddress address) {
    Thread.startVirtualThread(() -> {
      var resolved = new InetSocketAddress(address.getHostString(), address.getPort());
      if (!endpoint.loop().group().isShuttingDown()) {
        endpoint.loop().execute(() -> connect(resolved));
      }
    });
  }

  void abandon() {
    abandoned = true;
    if (connection != null) {
      connection.abort();
    }
  }

  private void connect(InetSocketAddress address) {
    if (address.isUnresolved()) {
      onClosed("the host name " + address.getHostString() + " is not known");
      return;
    }
    NettyLoop loop = endpoint.loop();
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.group())
            .channel(loop.clientChannel())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    long startNanos = loop.nanoTime();
    Runnable proceed = () -> onConnected(connecting, startNanos);
    if (addedRoundTrip == null) {
      connecting.addListener(_ -> loop.runOrHalt(proceed));
    } else {
      connecting.addListener(_ -> imitateDistance(connecting, addedRoundTrip, proceed));
    }
  }

  private void imitateDistance(ChannelFuture connecting, Duration roundTrip, Runnable proceed) {
    endpoint.loop().schedule(roundTrip, proceed);
    if (connecting.isSuccess()) {
      // The peer adds its half only once the handshake has told it who is calling.
      delay = DelayLine.install(endpoint.loop(), connecting.channel(), roundTrip);
    }
  }

  private void onConnected(ChannelFuture connecting, long startNanos) {
    boolean abandonedBefore = abandoned;
    if (!connecting.isSuccess()) {
      String reason = FrameSocket.explain(connecting.cause());
      onClosed(reason);
      if (!abandonedBefore && reason.contains("Connection refused")) {
        link.onRefused();
      }
    } else if (abandoned) {
      connecting.channel().close();
    } else {
      Channel channel = connecting.channel();
      connection = new FrameSocket(endpoint, channel, this);
      if (endpoint.tls() != null) {
        connection.secure(endpoint.tls().dialling());
      }
      channel.pipeline().addLast(connection);
      connection.write(FrameSocket.HELLO, 0, 0, hello);
      link.onConnected(endpoint.loop().nanoTime() - startNanos);
    }
  }

  @Override
  public void onBytes() {
    if (trusted) {
      link.onHeard();
    }
  }

  @Override
  public void onFrame(byte kind, long tag, int method, Buffer body) throws IOException {
    if (trusted && connection != null) {
      link.onFrame(connection, kind, tag, method, body);
      return;
    }
    if (kind != FrameSocket.WELCOME || connection == null) {
      throw new IOException("it skipped the handshake");
    }
    connection.checkCertificate(hello.getTo());
    Welcome welcome = Messages.parse(Welcome.parser(), body);
    Proof proof = endpoint.handshake().prove(hello, welcome);
    connection.trust();
    connection.write(FrameSocket.PROOF, 0, 0, proof);
    endpoint
        .handshake()
        .levels
        .join(connection, hello.getTo(), welcome.getLevels(), hello.getLevels());
    trusted = true;
    if (delay != null) {
      delay.halve();
    }
    link.onOpen(connection);
  }

  @Override
  public void onClosed(String reason) {
    if (!abandoned) {
      link.onLost(reason);
    }
  }
}
