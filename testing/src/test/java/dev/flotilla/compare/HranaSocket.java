package dev.flotilla.compare;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One WebSocket to one database, used as Turso's TypeScript client uses it: each request opens a
 * stream and closes it. Any thread may send; the state is one loop's.
 */
final class HranaSocket extends SimpleChannelInboundHandler<TextWebSocketFrame> {
  private static final int HANDSHAKE_BYTES = 8 << 10;

  private record Request(String statement, CompletableFuture<JsonNode> response) {}

  private final EventLoop loop;
  private final String token;
  private final CompletableFuture<Channel> greeted = new CompletableFuture<>();
  private final Map<Integer, Request> unanswered = new HashMap<>();
  private int nextId;

  HranaSocket(EventLoop loop, JsonPort port, String path, String token) {
    this.loop = loop;
    this.token = token;
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://127.0.0.1:" + port.number() + path)
            .subprotocol("hrana2")
            .generateOriginHeader(false)
            .build();
    new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                port.secure(channel.pipeline())
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(HANDSHAKE_BYTES),
                        new WebSocketClientProtocolHandler(config),
                        HranaSocket.this);
              }
            })
        .connect(InetAddress.getLoopbackAddress(), port.number());
  }

  /** Gives the response to an {@code execute} of this statement. */
  CompletableFuture<JsonNode> execute(String statement) {
    CompletableFuture<JsonNode> response = new CompletableFuture<>();
    greeted
        .thenAcceptAsync(channel -> send(channel, statement, response), loop)
        .exceptionally(thrown -> {
          response.completeExceptionally(thrown);
          return null;
        });
    return response;
  }

  private void send(Channel channel, String statement, CompletableFuture<JsonNode> response) {
    String stream = "\",\"stream_id\":" + nextId;
    channel.write(request("open_stream" + stream));
    unanswered.put(nextId, new Request(statement, response));
    channel.write(request("execute" + stream + ",\"stmt\":" + statement));
    channel.writeAndFlush(request("close_stream" + stream));
  }

  private TextWebSocketFrame request(String fields) {
    return new TextWebSocketFrame(
        "{\"type\":\"request\",\"request_id\":"
            + nextId++
            + ",\"request\":{\"type\":\""
            + fields
            + "}}");
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      context.writeAndFlush(
          new TextWebSocketFrame("{\"type\":\"hello\",\"jwt\":\"" + token + "\"}"));
      greeted.complete(context.channel());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
    JsonNode message = JsonPort.parse(frame.content());
    int id = message.path("request_id").asInt(-1);
    if (unanswered.containsKey(id)
        && message.path("error").path("code").asText().equals("OVERLOADED")) {
      // As over HTTP, its wait and CPU count against the answer.
      Request shed = unanswered.remove(id);
      send(context.channel(), shed.statement(), shed.response());
    } else if (message.has("error")) {
      throw new IllegalStateException(message.toString());
    } else if (unanswered.containsKey(id)) {
      unanswered.remove(id).response().complete(message.path("response"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(new IOException("an edge closed a WebSocket"));
  }

  private void fail(Throwable cause) {
    greeted.obtrudeException(cause);
    unanswered.values().forEach(it -> it.response().completeExceptionally(cause));
    unanswered.clear();
  }
}
