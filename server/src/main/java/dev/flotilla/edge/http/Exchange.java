package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.http.parse.BodyDecoder;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Pieces;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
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

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
  private static final int NO_CONTENT = 204;

  /** A head that keeps less, with its token, is part of what its connection costs. */
  private static final int FREE_HEAD_BYTES = 8 << 10;

  /** How much of a body a {@link Service.Refuser} sees. A refusal waits for that. */
  private static final int START_BYTES = 2 << 10;

  /** It waits only this long if the client names no type of body, as every driver does. */
  private static final Duration START_PATIENCE = Duration.ofSeconds(1);

  private final HttpServer server;
  private final HttpConnection connection;
  private final Head head;
  private final RequestHead request;
  private final BodyDecoder decoder;

  /** Set while the body is wanted. */
  private Service.@Nullable Handler handler;

  private ByteString start = ByteString.EMPTY;

  /** A refusal that waits for the start of the body. */
  private @Nullable Failure deferred;

  private long bodyBytes;
  private boolean keepAlive;
  private boolean receiving = true;
  private boolean writing;
  private boolean responding;
  private boolean sent;

  Exchange(HttpServer server, HttpConnection connection, Head head) {
    this.server = server;
    this.connection = connection;
    this.head = head;
    this.request = new RequestHead(head, connection);
    this.decoder = new BodyDecoder(head);
    this.keepAlive = head.keepsAlive() && connection.isAdmitted();
  }

  boolean wantsContent() {
    return receiving && !writing;
  }

  /** Whether it is the service, and not the client, that holds the body up. */
  boolean awaitsSink() {
    return writing;
  }

  boolean isReceiving() {
    return receiving;
  }

  boolean awaitsAnswer() {
    return !receiving && !responding;
  }

  boolean owesAnswerTo(RequestHead asked) {
    return request.equals(asked) && awaitsAnswer();
  }

  void begin() {
    connection.patience().awaitBody();
    try {
      handler = accept();
      if (handler.sink() instanceof WholeBody body) {
        chargeHead(body.tenant(), body.tokenBytes());
      } else {
        chargeHead(Budget.NOBODY, 0);
      }
      long length = head.contentLength();
      checkSize(handler, length);
      handler.sink().expect(length);
    } catch (RuntimeException e) {
      refuseHead(Failure.of(e));
      return;
    }
    if (head.expectsContinue()) {
      connection.channel().writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
    }
  }

  /** Throws {@code OVERLOADED} if a long head or a large token has no room. */
  private void chargeHead(Tenant tenant, int tokenBytes) {
    long bytes = request.leastHeapBytes() + tokenBytes;
    if (bytes > FREE_HEAD_BYTES && connection.headCharge.bytes() == 0) {
      server.service().budget().checkRoom(tenant, bytes, bytes);
      connection.headCharge.moveTo(tenant);
      connection.headCharge.set(bytes);
    }
  }

  /** The head stays for as long as the body is being dropped, which its client decides. */
  private boolean mayAwaitBody() {
    try {
      chargeHead(Budget.NOBODY, 0);
      return !head.expectsContinue();
    } catch (Failure noRoom) {
      return false;
    }
  }

  void refuseHead(Failure reason) {
    if (!mayAwaitBody()) {
      stopReading();
    }
    refuse(reason);
  }

  /** Answers a request that has been read whole already. */
  void answer(Response response) {
    receiving = false;
    send(response);
  }

  /** Takes what belongs to the body, and gives the offset at which that ends. */
  int onBytes(byte[] bytes, int from, int until) {
    Buffer piece = server.body().clear();
    int end;
    try {
      end = decoder.decode(bytes, from, until, piece);
    } catch (Failure malformed) {
      onMalformed(malformed);
      return until;
    }
    onContent(piece, decoder.isDone());
    return end;
  }

  private void onContent(Buffer piece, boolean isLast) {
    if (start.size() < START_BYTES) {
      start =
          start.concat(
              ByteString.copyFrom(
                  piece.array(), 0, Math.min(piece.size(), START_BYTES - start.size())));
    }
    if (isLast || start.size() == START_BYTES) {
      sendDeferred();
    }
    writing = true;
    long beganNanos = server.loop().nanoTime();
    write(piece)
        .whenComplete((_, thrown) -> {
          writing = false;
          connection.patience().excuse(server.loop().nanoTime() - beganNanos);
          if (thrown != null) {
            refuse(Failure.of(thrown));
          }
          if (isLast) {
            onBodyEnded();
          }
          connection.resume();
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
    return (responding && !sent)
        || (keepsBody() && bodyBytes > 0)
        || (receiving && connection.headCharge.bytes() > 0);
  }

  boolean keepsBody() {
    return handler != null && handler.sink() instanceof WholeBody;
  }

  private Service.Handler accept() {
    if (!connection.isAdmitted()) {
      throw Code.OVERLOADED.because("this edge has too many connections");
    }
    if (head.isCompressed()) {
      throw Code.BAD_REQUEST.because("a compressed body (Content-Encoding) is not supported");
    }
    return Cors.isPreflight(head)
        ? Service.Handler.of(Cors.preflight())
        : server.service().accept(request);
  }

  private void checkSize(Service.Handler taker, long sizeBytes) {
    if (sizeBytes > taker.maxBodyBytes()) {
      keepAlive = false;
      throw Code.TOO_LARGE.because(
          "the request is larger than the limit of " + taker.maxBodyBytes() + " bytes");
    }
  }

  private CompletableFuture<?> write(Buffer bytes) {
    if (handler == null || bytes.size() == 0) {
      return completedFuture(null);
    }
    if (bodyBytes % PROGRESS_BYTES + bytes.size() >= PROGRESS_BYTES) {
      if (keepsBody()) {
        connection.patience().awaitRestOfBody();
      } else {
        connection.patience().awaitBody();
      }
    }
    bodyBytes += bytes.size();
    try {
      checkSize(handler, bodyBytes);
      return handler.sink().write(bytes.toByteString());
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  private void onBodyEnded() {
    receiving = false;
    if (handler == null) {
      sendDeferred();
      finishIfDone();
      return;
    }
    Service.Sink sink = handler.sink();
    handler = null;
    connection.patience().awaitService();
    completedFuture(sink)
        .thenCompose(Service.Sink::end)
        .exceptionally(thrown -> spell(Failure.of(thrown)))
        .thenAccept(this::send)
        .exceptionally(bug -> {
          connection.channel().pipeline().fireExceptionCaught(bug);
          return null;
        });
  }

  void onMalformed(Failure reason) {
    stopReading();
    if (responding) {
      finishIfDone();
    } else {
      refuse(reason);
    }
  }

  /** There is no telling where the next request would start. */
  private void stopReading() {
    receiving = false;
    keepAlive = false;
  }

  private void refuse(Failure failure) {
    abort();
    if (deferred == null) {
      deferred = failure;
    }
    if (!receiving || start.size() == START_BYTES || server.service().refuser(request) == null) {
      sendDeferred();
    } else if (request.header(HttpHeaderNames.CONTENT_TYPE).isEmpty()) {
      server.loop().schedule(START_PATIENCE, this::sendDeferred);
    }
  }

  /** Sends the refusal that waits for the start of the body, if there is one. */
  void sendDeferred() {
    Failure failure = deferred;
    deferred = null;
    if (failure != null) {
      send(spell(failure));
    }
  }

  private Response spell(Failure failure) {
    Service.Refuser refuser = start.isEmpty() ? null : server.service().refuser(request);
    return refuser == null ? Response.of(failure) : refuser.refuse(start, failure);
  }

  /** A streamed answer's source is charged until its client has taken the last piece. */
  private void send(Response response) {
    Pieces rest = response.rest();
    int keptBytes = rest == null ? 0 : rest.keptBytes();
    if (rest == null || keptBytes == 0) {
      respond(response, () -> {});
      return;
    }
    Budget budget = server.service().budget();
    Tenant tenant = connection.tab.tenant().orElse(Budget.NOBODY);
    try {
      budget.checkRoomForAnswer(tenant, keptBytes);
    } catch (Failure noRoom) {
      rest.close();
      // Nothing has changed, and an embedded replica tries again only after a 5xx.
      send(Response.of(Code.UNAVAILABLE.because("this edge holds too many large downloads")));
      return;
    }
    budget.holdAnswer(tenant, keptBytes);
    connection.tab.add(keptBytes);
    respond(response, () -> budget.releaseAnswer(tenant, keptBytes));
  }

  private void respond(Response response, Runnable onEnded) {
    responding = true;
    connection.tab.add(response.lengthBytes());
    server.countResponse(response.status());
    if (response.status() >= 400) {
      server.log().onError(request, response);
    }
    Response.Upgrade upgrade = response.upgrade();
    if (upgrade != null) {
      connection.handOver(upgrade, request);
      return;
    }
    Cors.allow(head, response);
    if (request.method().equals("GET")) { // Caches need it, and keep no other answers.
      Instant now = Instant.ofEpochMilli(server.loop().wallMillis());
      response.with(HttpHeaderNames.DATE, DateFormatter.format(Date.from(now)));
    }
    if (response.rest() == null && response.status() != NO_CONTENT) {
      HttpUtil.setContentLength(response.head(), response.lengthBytes());
    } else if (response.rest() != null && !HttpUtil.isContentLengthSet(response.head())) {
      markEndOfStream(response);
    }
    if (response.rest() != null) {
      var _ = response.heldFor(connection.tab.tenant().orElse(Budget.NOBODY));
    }
    keepAlive &= !server.isStopping() && !response.isEndless();
    HttpUtil.setKeepAlive(response.head().headers(), request.version(), keepAlive);
    ResponseWriter.send(server.service().budget(), connection, response, request.wantsBody())
        .whenComplete((_, thrown) -> {
          sent = true;
          onEnded.run();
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
    if (head.isHttp10()) {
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
