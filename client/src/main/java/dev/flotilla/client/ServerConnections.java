package dev.flotilla.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one server, each with at most one request in flight, so that a slow answer
 * never delays another. Use it on the loop only.
 */
final class ServerConnections {
  private static final int MAX_ANSWER_BYTES = 1 << 30;
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  /** A request and its future reply. */
  static final class Exchange {
    final CompletableFuture<Reply<byte[]>> reply = new CompletableFuture<>();
    private final FullHttpRequest request;
    private @Nullable Channel sentOn;

    Exchange(FullHttpRequest request) {
      this.request = request;
    }
  }

  private final URI server;
  private final Bootstrap bootstrap;
  private final int limit;
  private final Deque<Channel> idle = new ArrayDeque<>();
  private final SequencedSet<Exchange> waiting = new LinkedHashSet<>();
  private int connecting;
  private int open;

  ServerConnections(EventLoop loop, URI server, @Nullable SslContext tls, int limit) {
    this.server = server;
    this.limit = limit;
    int usualPort = tls == null ? HTTP_PORT : HTTPS_PORT;
    int port = server.getPort() < 0 ? usualPort : server.getPort();
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .remoteAddress(server.getHost(), port)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(tls.newHandler(channel.alloc(), server.getHost(), port));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_ANSWER_BYTES),
                            new Connection());
                  }
                });
  }

  void submit(Exchange exchange) {
    waiting.add(exchange);
    dispatch();
  }

  void expire(Exchange exchange, Duration timeout) {
    String within = server.getAuthority() + " within " + timeout.toMillis() + " ms";
    if (exchange.sentOn == null) {
      waiting.remove(exchange);
      exchange.reply.complete(Reply.notSent("no connection to " + within));
    } else {
      exchange.reply.complete(Reply.lost("no answer from " + within));
      exchange.sentOn.close();
    }
  }

  private void dispatch() {
    while (!waiting.isEmpty() && !idle.isEmpty()) {
      Channel channel = idle.removeLast();
      if (channel.isActive()) {
        ((Connection) channel.pipeline().last()).send(channel, waiting.removeFirst());
      }
    }
    while (connecting < waiting.size() && connecting + open < limit) {
      connecting++;
      ChannelFuture attempt = bootstrap.connect();
      // Later rather than inline, so that a run of instant failures cannot recurse.
      attempt.addListener(_ -> bootstrap.config().group().execute(() -> awaitTls(attempt)));
    }
  }

  /** A request waits for the handshake, so that one that fails is known to have sent nothing. */
  private void awaitTls(ChannelFuture connected) {
    SslHandler tls = connected.channel().pipeline().get(SslHandler.class);
    if (tls == null || !connected.isSuccess()) {
      onConnect(connected.channel(), connected);
    } else {
      tls.handshakeFuture().addListener(handshake -> onConnect(connected.channel(), handshake));
    }
  }

  private void onConnect(Channel channel, Future<?> attempt) {
    connecting--;
    if (attempt.isSuccess()) {
      open++;
      idle.add(channel);
      channel.closeFuture().addListener(_ -> onClose(channel));
    } else if (!waiting.isEmpty()) {
      String cause = Throwables.getRootCause(attempt.cause()).getMessage();
      waiting.removeFirst().reply.complete(Reply.notSent("cannot reach " + server + ": " + cause));
    }
    dispatch();
  }

  private void onClose(Channel channel) {
    open--;
    idle.remove(channel);
    dispatch();
  }

  private static Reply<byte[]> replyOf(FullHttpResponse response) {
    int status = response.status().code();
    byte[] body = ByteBufUtil.getBytes(response.content());
    if (HttpStatusClass.SUCCESS.contains(status)) {
      return new Reply<>(status, response.headers(), body, "", "");
    }
    try {
      JsonNode error = Json.read(body);
      String message = error.path("message").asText(response.status().toString());
      return new Reply<>(status, response.headers(), null, error.path("code").asText(), message);
    } catch (UncheckedIOException notJson) {
      return new Reply<>(status, response.headers(), null, "", response.status().toString());
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Exchange current;
    private String fault = "closed";

    void send(Channel channel, Exchange exchange) {
      current = exchange;
      exchange.sentOn = channel;
      channel.writeAndFlush(exchange.request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange answered = current;
      if (answered == null || response.decoderResult().isFailure()) {
        context.close();
        return;
      }
      current = null;
      if (HttpUtil.isKeepAlive(response)) {
        idle.add(context.channel());
        dispatch();
      } else {
        context.close();
      }
      answered.reply.complete(replyOf(response));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fault =
          Throwables.getRootCause(cause) instanceof NotSslRecordException
              ? "failed, as that port does not speak TLS; try http://"
              : "failed (" + cause.getMessage() + ")";
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (current != null) {
        current.reply.complete(Reply.lost("the connection to " + server + " " + fault));
      }
    }
  }
}
