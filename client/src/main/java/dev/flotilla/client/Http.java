package dev.flotilla.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1 on one thread, with a pool of connections to each server. Any thread may send, and
 * replies arrive on {@link #loop}. For more than one core's worth of requests, make several.
 */
public final class Http implements AutoCloseable {
  private static final int DEFAULT_CONNECTIONS = 1024;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("client", /* daemon= */ true), EpollIoHandler.newFactory());
  private final EventLoop loop = group.next();
  private final Map<String, ServerConnections> pools = new HashMap<>();
  private final ToIntFunction<URI> connectionsPerServer;

  public Http() {
    this(DEFAULT_CONNECTIONS);
  }

  public Http(int connectionsPerServer) {
    this(_ -> connectionsPerServer);
  }

  /** While a server's connections are all busy, requests wait their turn, up to their timeout. */
  public Http(ToIntFunction<URI> connectionsPerServer) {
    this.connectionsPerServer = connectionsPerServer;
  }

  public ScheduledExecutorService loop() {
    return loop;
  }

  /** Fetches a page, such as a node's metrics. */
  public CompletableFuture<Reply<String>> getText(URI url, Duration timeout) {
    return send(url, request(HttpMethod.GET, url.getRawPath(), new byte[0]), timeout)
        .thenApply(reply -> reply.map(bytes -> new String(bytes, UTF_8)));
  }

  static FullHttpRequest request(HttpMethod method, String path, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
    request.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    return request;
  }

  CompletableFuture<Reply<byte[]>> send(URI server, FullHttpRequest request, Duration timeout) {
    if (server.getHost() == null) {
      return completedFuture(Reply.notSent("the host of " + server + " is not a valid name"));
    }
    request.headers().set(HttpHeaderNames.HOST, server.getRawAuthority());
    SslContext tls = server.getScheme().equals("https") ? Trust.CONTEXT.get() : null;
    ServerConnections.Exchange exchange = new ServerConnections.Exchange(request);
    if (loop.inEventLoop()) {
      start(server, tls, exchange, timeout);
    } else {
      loop.execute(() -> start(server, tls, exchange, timeout));
    }
    return exchange.reply;
  }

  private void start(
      URI server, @Nullable SslContext tls, ServerConnections.Exchange exchange, Duration timeout) {
    ServerConnections pool =
        pools.computeIfAbsent(
            server.getRawAuthority(),
            _ -> new ServerConnections(loop, server, tls, connectionsPerServer.applyAsInt(server)));
    Future<?> timer =
        loop.schedule(() -> pool.expire(exchange, timeout), timeout.toNanos(), NANOSECONDS);
    exchange.reply.thenRun(() -> timer.cancel(false));
    pool.submit(exchange);
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }
}
