package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.edge.http.parse.Head;
import io.netty.handler.codec.http.HttpHeaderNames;

/** Lets pages of any origin call. That is safe because every call needs a token, not a cookie. */
final class Cors {
  /** What {@link #allow} adds, as lines. */
  static final byte[] ALLOWING_FIELDS =
      "access-control-allow-origin: *\r\naccess-control-expose-headers: *\r\n".getBytes(US_ASCII);

  private Cors() {}

  /** A load balancer's check may be an {@code OPTIONS} too, but has no origin. */
  static boolean isPreflight(Head request) {
    return request.hasOrigin() && request.method().equals("OPTIONS");
  }

  static Response preflight() {
    return Response.empty(204)
        .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, PATCH, DELETE")
        // The wildcard does not cover Authorization.
        .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, *")
        .with(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "86400");
  }

  static void allow(Head request, Response response) {
    if (request.hasOrigin()) {
      response
          .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
          .with(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
  }
}
