package dev.flotilla.edge.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Pieces;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** An answer. It may be built on any thread, and then belongs to its connection. */
public final class Response {

  /** Answers a handshake, and takes the connection over for another protocol. */
  public interface Upgrade {
    Occupant take(Channel channel, FullHttpRequest handshake, LoopMover mover);
  }

  private final HttpResponse head;
  private byte[] body;

  /** Set until {@link #finish} has made the body. */
  private @Nullable Supplier<Object> lateJson;

  /** A large body is here instead. */
  private @Nullable Blocks blocks;

  /** Whose the large body is. */
  private Tenant tenant = Budget.NOBODY;

  private @Nullable Pieces rest;
  private @Nullable Upgrade upgrade;
  private boolean endless;
  private String errorMessage = "";

  private Response(int status, byte[] body, @Nullable Pieces rest) {
    this.head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    this.body = body;
    this.rest = rest;
  }

  public static Response empty(int status) {
    return new Response(status, new byte[0], null);
  }

  public static Response ok(String contentType, byte[] body) {
    return new Response(200, body, null).with(HttpHeaderNames.CONTENT_TYPE, contentType);
  }

  /** Its body is kept off the heap, and is freed only by sending it. */
  public static Response large(
      Tenant tenant, String contentType, Consumer<OutputStream> writeBody) {
    Blocks blocks = new Blocks();
    try {
      writeBody.accept(blocks);
    } catch (RuntimeException | Error e) {
      blocks.release();
      throw e;
    }
    Response response = ok(contentType, new byte[0]);
    response.tenant = tenant;
    response.blocks = blocks.isEmpty() ? null : blocks;
    return response;
  }

  public static Response json(Object value) {
    return ok(ApiJson.CONTENT_TYPE, ApiJson.bytes(value));
  }

  /** Its value is made on the connection's loop, once it has crossed a bridge from the node's. */
  public static Response lateJson(Supplier<Object> value) {
    Response response = ok(ApiJson.CONTENT_TYPE, new byte[0]);
    response.lateJson = value;
    return response;
  }

  public static Response gzippedJson(Object value) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(ApiJson.bytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ok(ApiJson.CONTENT_TYPE, packed.toByteArray())
        .with(HttpHeaderNames.CONTENT_ENCODING, "gzip");
  }

  /**
   * Each piece is asked for once the client has taken the last. A failure breaks the connection, so
   * that a part of a body never passes for the whole. Add a Content-Length if it is known.
   */
  public static Response streamed(String contentType, byte[] start, Pieces rest) {
    return new Response(200, start, rest).with(HttpHeaderNames.CONTENT_TYPE, contentType);
  }

  /**
   * A stream that lasts until its client hangs up or the server stops. Its connection then no
   * longer counts among the others, so the caller keeps to {@link ConnectionLimit#endlessCapacity}.
   */
  public static Response endless(String contentType, byte[] start, Pieces rest) {
    Response response = streamed(contentType, start, rest);
    response.endless = true;
    // The second header keeps nginx from holding pieces back.
    return response.with(HttpHeaderNames.CACHE_CONTROL, "no-store").with("X-Accel-Buffering", "no");
  }

  public static Response upgrade(Upgrade upgrade) {
    Response response = empty(101);
    response.upgrade = upgrade;
    return response;
  }

  public static Response of(Failure failure) {
    Code code = failure.code().forClients();
    Response response = error(code.httpStatus(), code.name(), failure.getMessage());
    return switch (code) {
      // A quota can be raised at any time, so the client is not told to wait for the next month.
      case QUOTA_EXCEEDED -> response.with(HttpHeaderNames.RETRY_AFTER, "60");
      case OVERLOADED, RATE_LIMITED, UNAVAILABLE -> response.with(HttpHeaderNames.RETRY_AFTER, "1");
      case UNAUTHORIZED -> response.with(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      default -> response;
    };
  }

  /** Turso's platform clients read {@code error}, and Hrana's read {@code message}. */
  public static Response error(int status, String code, String message) {
    ObjectNode body =
        ApiJson.object().put("error", message).put("message", message).put("code", code);
    Response response = new Response(status, ApiJson.bytes(body), null);
    response.errorMessage = message;
    return response.with(HttpHeaderNames.CONTENT_TYPE, ApiJson.CONTENT_TYPE);
  }

  public Response with(CharSequence header, String value) {
    head.headers().set(header, value);
    return this;
  }

  public Response withStatus(int status) {
    head.setStatus(HttpResponseStatus.valueOf(status));
    return this;
  }

  Response finish() {
    if (lateJson != null) {
      body = ApiJson.bytes(lateJson.get());
      lateJson = null;
    }
    return this;
  }

  Response mapRest(UnaryOperator<Pieces> change) {
    rest = rest == null ? null : change.apply(rest);
    return this;
  }

  public int status() {
    return head.status().code();
  }

  String errorMessage() {
    return errorMessage;
  }

  @Nullable Blocks blocks() {
    return blocks;
  }

  /** Its body counts against the tenant's share until it has been sent. */
  Response heldFor(Tenant owner) {
    tenant = owner;
    return this;
  }

  Tenant tenant() {
    return tenant;
  }

  void discardBody() {
    if (blocks != null) {
      blocks.release();
    }
  }

  int lengthBytes() {
    return blocks == null ? body.length : blocks.size();
  }

  HttpResponse head() {
    return head;
  }

  byte[] body() {
    return body;
  }

  @Nullable Pieces rest() {
    return rest;
  }

  boolean isEndless() {
    return endless;
  }

  @Nullable Upgrade upgrade() {
    return upgrade;
  }
}
