package dev.flotilla.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Posts JSON to one HTTP server, on connections of the calling loop's own. */
final class JsonPort {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int ANSWER_BYTES = 1 << 20;

  private final Clients clients;
  private final int port;
  private final @Nullable SslContext tls;
  private final List<Pool<FullHttpResponse>> pools;

  JsonPort(Clients clients, int port) {
    this(clients, port, /* tls= */ null);
  }

  JsonPort(Clients clients, int port, @Nullable SslContext tls) {
    this.tls = tls;
    this.clients = clients;
    this.port = port;
    Pool.Limits limits = new Pool.Limits(clients.connectionsPerLoop(), 1);
    this.pools =
        clients.loops().stream()
            .map(loop ->
                new Pool<>(
                    loop,
                    port,
                    limits,
                    FullHttpResponse.class,
                    pipeline ->
                        secure(pipeline)
                            .addLast(
                                new HttpResponseDecoder(), new HttpObjectAggregator(ANSWER_BYTES))))
            .toList();
  }

  int number() {
    return port;
  }

  /** Adds TLS to a new connection, if the server has it. */
  ChannelPipeline secure(ChannelPipeline pipeline) {
    return tls == null
        ? pipeline
        : pipeline.addLast(tls.newHandler(pipeline.channel().alloc(), "127.0.0.1", port));
  }

  /** All of it is ASCII. */
  CompletableFuture<JsonNode> post(String path, String token, String body) {
    String request =
        "POST "
            + path
            + " HTTP/1.1\r\nhost: 127.0.0.1:"
            + port
            + "\r\nauthorization: Bearer "
            + token
            + "\r\ncontent-type: application/json\r\ncontent-length: "
            + body.length()
            + "\r\n\r\n"
            + body;
    return send(request.getBytes(UTF_8));
  }

  /** A request that is shed is sent again, and its wait and CPU count against the answer. */
  private CompletableFuture<JsonNode> send(byte[] request) {
    CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();
    CompletableFuture<JsonNode> answer =
        response.thenCompose(it ->
            it.status().code() == 429
                ? send(request)
                : CompletableFuture.completedFuture(read(it)));
    pools.get(clients.current()).send(Unpooled.wrappedBuffer(request), response);
    return answer;
  }

  private static JsonNode read(FullHttpResponse response) {
    if (response.status().code() != 200) {
      throw new IllegalStateException(
          response.status() + ": " + response.content().toString(UTF_8));
    }
    return parse(response.content());
  }

  static JsonNode parse(ByteBuf json) {
    try {
      return JSON.readTree(ByteBufUtil.getBytes(json));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
