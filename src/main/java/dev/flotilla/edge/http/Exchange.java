package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request and its answer.
 *
 * <p>A refusal is sent as soon as it is known. The rest of that request is still read and dropped,
 * because closing a socket with unread bytes would reset it before the client saw the reason.
 */
final class Exchange {
  /** Each this many bytes of a body earn the client more time. */
  static final int PROGRESS_BYTES = 64 << 10;

  private final HttpServer server;
  private final Connection connection;
  private final HttpRequest head;

  /** Set while the body is wanted. */
  private Service.@Nullable Handler handler;

  private long bodyBytes;
  private boolean keepAlive;
  private boolean receiving = true;
  private boolean writing;
  private boolean responding;
  private boolean sent;

  Exchange(HttpServer server, Connection connection, HttpRequest head) {
    this.server = server;
    this.connection = connection;
    this.head = head;
    this.keepAlive = HttpUtil.isKeepAlive(head) && connection.isAdmitted();
  }

  boolean wantsContent() {
    return receiving && !writing;
  }

  /** Whether it is the service, and not the client, that holds the body up. */
  boolean awaitsSink() {
    return writing;
  }

  void begin() {
    connection.awaitBody();
    if (head.decoderResult().isFailure()) {
      onMalformed(head.decoderResult().cause());
      return;
    }
    boolean bodyWithheld = HttpUtil.is100ContinueExpected(head);
    try {
      handler = accept();
      long length = HttpUtil.getContentLength(head, 0L);
      checkSize(handler, length);
      handler.sink().expect(length);
    } catch (RuntimeException e) {
      if (bodyWithheld) {
        stopReading();
      }
      refuse(Failure.of(e));
      return;
    }
    if (bodyWithheld) {
      connection
          .channel()
          .writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  void onContent(HttpContent content) {
    if (content.decoderResult().isFailure()) {
      onMalformed(content.decoderResult().cause());
      return;
    }
    boolean isLast = content instanceof LastHttpContent;
    writing = true;
    long beganNanos = server.loop().nanoTime();
    write(content.content())
        .whenComplete((_, thrown) -> {
          writing = false;
          connection.excuse(server.loop().nanoTime() - beganNanos);
          if (thrown != null) {
            refuse(Failure.of(thrown));
          }
          if (isLast) {
            onBodyEnded();
          }
          connection.drain();
        });
  }

  /** Drops a request that has not arrived whole. One that is running goes on. */
  void abort() {
    if (handler != null) {
      handler.sink().abort();
      handler = null;
    }
  }

  /** Refuses a request whose body is still awaited. */
  void cutShort(Failure reason) {
    if (receiving && !responding) {
      stopReading();
      refuse(reason);
    }
  }

  boolean holdsMemory() {
    return (responding && !sent) || (keepsBody() && bodyBytes > 0);
  }

  private boolean keepsBody() {
    return handler != null && handler.sink() instanceof WholeBody;
  }

  private Service.Handler accept() {
    if (!connection.isAdmitted()) {
      throw Code.OVERLOADED.because("this edge has too many connections");
    }
    if (!head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").equals("identity")) {
      throw Code.BAD_REQUEST.because("a compressed body (Content-Encoding) is not supported");
    }
    return Cors.isPreflight(head)
        ? Service.Handler.of(Cors.preflight())
        : server.service().accept(new Request(head, connection.channel()));
  }

  private void checkSize(Service.Handler taker, long sizeBytes) {
    if (sizeBytes > taker.maxBodyBytes()) {
      keepAlive = false;
      throw Code.TOO_LARGE.because(
          "the request is larger than the limit of " + taker.maxBodyBytes() + " bytes");
    }
  }

  private CompletableFuture<?> write(ByteBuf bytes) {
    if (handler == null || !bytes.isReadable()) {
      return completedFuture(null);
    }
    if (bodyBytes % PROGRESS_BYTES + bytes.readableBytes() >= PROGRESS_BYTES) {
      if (keepsBody()) {
        connection.awaitRestOfBody();
      } else {
        connection.awaitBody();
      }
    }
    bodyBytes += bytes.readableBytes();
    try {
      checkSize(handler, bodyBytes);
      return handler.sink().write(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(bytes)));
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  private void onBodyEnded() {
    receiving = false;
    if (handler == null) {
      finishIfDone();
      return;
    }
    Service.Sink sink = handler.sink();
    handler = null;
    connection.awaitService();
    completedFuture(sink)
        .thenCompose(Service.Sink::end)
        .whenComplete((response, thrown) ->
            send(thrown == null ? response : Response.of(Failure.of(thrown))));
  }

  private void onMalformed(Throwable cause) {
    stopReading();
    if (responding) {
      finishIfDone();
    } else {
      refuse(Code.BAD_REQUEST.because("the request is not valid HTTP: " + cause.getMessage()));
    }
  }

  /** There is no telling where the next request would start. */
  private void stopReading() {
    receiving = false;
    keepAlive = false;
  }

  private void refuse(Failure failure) {
    abort();
    send(Response.of(failure));
  }

  private void send(Response response) {
    responding = true;
    server.countResponse(response.status());
    if (response.status() >= 400) {
      server.log().onError(new Request(head, connection.channel()), response);
    }
    Response.Upgrade upgrade = response.upgrade();
    if (upgrade != null) {
      connection.handOver(upgrade, head);
      return;
    }
    Cors.allow(head, response);
    if (response.rest() == null) {
      HttpUtil.setContentLength(response.head(), response.lengthBytes());
    } else if (!HttpUtil.isContentLengthSet(response.head())) {
      markEndOfStream(response);
    }
    keepAlive &= !server.isStopping();
    HttpUtil.setKeepAlive(response.head().headers(), head.protocolVersion(), keepAlive);
    Reply.send(server.service().budget(), connection, response)
        .whenComplete((_, thrown) -> {
          sent = true;
          if (thrown != null) {
            stopReading();
          } else {
            connection.resetOnClose(false);
          }
          finishIfDone();
        });
  }

  /** HTTP/1.0 has no chunks. There a body ends with its connection, and a part with a reset. */
  private void markEndOfStream(Response response) {
    if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      keepAlive = false;
      connection.resetOnClose(true);
    } else {
      HttpUtil.setTransferEncodingChunked(response.head(), true);
    }
  }

  private void finishIfDone() {
    if (receiving || !sent) {
      return;
    }
    if (keepAlive) {
      connection.onFinished();
    } else {
      connection.close();
    }
  }
}
