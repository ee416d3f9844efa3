package dev.flotilla.edge.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;

/** Lets pages of any origin call. That is safe because every call needs a token, not a cookie. */
final class Cors {
  private Cors() {}

  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS);
  }

  static Response preflight() {
    return Response.empty(204)
        .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, PATCH, DELETE")
        // The wildcard does not cover Authorization.
        .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, *")
        .with(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "86400");
  }

  static void allow(HttpRequest request, Response response) {
    if (request.headers().contains(HttpHeaderNames.ORIGIN)) {
      response
          .with(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
          .with(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
  }
}
