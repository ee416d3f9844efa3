package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/**
 * One request and its answer.
 *
 * <p>A refusal is sent as soon as it is known. The rest of that request is still read and dropped,
 * because closing a socket with unread bytes would reset it before the client saw the reason.
 */
final class Exchange {
  private final HttpServer server;
  private final Connection connection;
  private final Channel channel;
  private final HttpRequest head;

  /** Set while the body is wanted. */
  private Service.@Nullable Handler handler;

  private ByteString body = ByteString.EMPTY;
  private boolean keepAlive;
  private boolean receiving = true;
  private boolean responding;
  private boolean sent;

  Exchange(HttpServer server, Connection connection, HttpRequest head) {
    this.server = server;
    this.connection = connection;
    this.channel = connection.channel();
    this.head = head;
    this.keepAlive = HttpUtil.isKeepAlive(head) && connection.isAdmitted();
  }

  boolean isReceiving() {
    return receiving;
  }

  void begin() {
    connection.awaitTransfer();
    if (head.decoderResult().isFailure()) {
      onMalformed(head.decoderResult().cause());
      return;
    }
    boolean bodyWithheld = HttpUtil.is100ContinueExpected(head);
    try {
      Service.Handler accepted = accept();
      long length = HttpUtil.getContentLength(head, 0L);
      checkSize(accepted, length, length);
      handler = accepted;
    } catch (RuntimeException e) {
      if (bodyWithheld) {
        stopReading();
      }
      refuse(Failure.of(e));
      return;
    }
    if (bodyWithheld) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  void onContent(HttpContent content) {
    if (content.decoderResult().isFailure()) {
      onMalformed(content.decoderResult().cause());
      return;
    }
    if (handler != null) {
      append(handler, content.content());
    }
    if (content instanceof LastHttpContent) {
      receiving = false;
      if (handler != null) {
        run(handler);
      } else {
        finishIfDone();
      }
    }
  }

  /** A request that has not arrived whole is never run. One that is running goes on. */
  void onDisconnect() {
    if (handler != null) {
      handler = null;
      dropBody();
    }
  }

  private Service.Handler accept() {
    if (!connection.isAdmitted()) {
      throw Code.OVERLOADED.because("this edge has too many connections");
    }
    if (head.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
        && !head.headers().contains(HttpHeaderNames.CONTENT_ENCODING, "identity", true)) {
      throw Code.BAD_REQUEST.because("a compressed body (Content-Encoding) is not supported");
    }
    return Cors.isPreflight(head)
        ? Service.Handler.of(Cors.preflight())
        : server.service().accept(new Request(head));
  }

  private void checkSize(Service.Handler taker, long sizeBytes, long moreBytes) {
    if (sizeBytes > taker.maxBodyBytes()) {
      keepAlive = false;
      throw Code.TOO_LARGE.because(
          "the request is larger than the limit of " + taker.maxBodyBytes() + " bytes");
    }
    server.budget().checkRoom(sizeBytes, moreBytes);
  }

  private void append(Service.Handler taker, ByteBuf bytes) {
    int length = bytes.readableBytes();
    try {
      checkSize(taker, (long) body.size() + length, length);
    } catch (Failure failure) {
      refuse(failure);
      return;
    }
    server.budget().hold(length);
    body = body.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(bytes)));
  }

  private void run(Service.Handler taker) {
    handler = null;
    connection.awaitService();
    completedFuture(body)
        .thenCompose(taker.respond())
        .whenComplete((response, thrown) -> {
          dropBody();
          send(thrown == null ? response : Response.of(Failure.of(thrown)));
        });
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
    handler = null;
    dropBody();
    send(Response.of(failure));
  }

  private void dropBody() {
    server.budget().release(body.size());
    body = ByteString.EMPTY;
  }

  private void send(Response response) {
    responding = true;
    server.countResponse(response.head().status().code());
    Response.Upgrade upgrade = response.upgrade();
    if (upgrade != null) {
      connection.stepAside();
      FullHttpRequest handshake =
          new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
      handshake.headers().set(head.headers());
      upgrade.take(channel, handshake);
      return;
    }
    Cors.allow(head, response);
    HttpResponse start = response.head();
    Response.Pieces rest = response.rest();
    if (rest == null) {
      HttpUtil.setContentLength(start, response.body().length);
    } else if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      keepAlive = false;
    } else {
      HttpUtil.setTransferEncodingChunked(start, true);
    }
    HttpUtil.setKeepAlive(start.headers(), head.protocolVersion(), keepAlive);
    channel.write(start, channel.voidPromise());
    sendPiece(response.body(), rest);
  }

  private void sendPiece(byte[] piece, Response.@Nullable Pieces rest) {
    Response.Pieces more = rest != null && rest.hasNext() ? rest : null;
    ByteBuf bytes = Unpooled.wrappedBuffer(piece);
    int length = piece.length;
    server.budget().hold(length);
    connection.awaitTransfer();
    channel
        .writeAndFlush(
            more == null ? new DefaultLastHttpContent(bytes) : new DefaultHttpContent(bytes))
        .addListener(write -> {
          server.budget().release(length);
          if (!write.isSuccess()) {
            channel.close();
          } else if (more != null) {
            sendNext(more);
          } else {
            sent = true;
            finishIfDone();
          }
        });
  }

  private void sendNext(Response.Pieces rest) {
    rest.next()
        .whenComplete((piece, thrown) -> {
          if (thrown == null) {
            sendPiece(piece, rest);
          } else {
            server.countResponse(Failure.of(thrown).code().httpStatus());
            channel.close();
          }
        });
  }

  private void finishIfDone() {
    if (receiving || !sent) {
      return;
    }
    if (keepAlive) {
      connection.onFinished();
    } else {
      channel.close();
    }
  }
}
