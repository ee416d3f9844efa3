package dev.flotilla.edge.api.route;

import com.google.common.base.Ascii;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import java.util.stream.Stream;

/**
 * The headers that would change a call's meaning, and are not honoured. Proxies and libraries add
 * headers of their own, so here the refused ones are listed, and not the allowed.
 */
public final class Headers {
  public static final String ENCRYPTION_KEY = "x-turso-encryption-key";

  private static final List<String> NEVER =
      List.of(
          ENCRYPTION_KEY,
          "x-turso-encryption-cipher",
          "X-HTTP-Method-Override",
          "Content-Range",
          "If-Match",
          "If-Unmodified-Since");

  /** To a read, the whole answer is always a right one. */
  private static final List<String> ONLY_ON_READS = List.of("If-None-Match");

  private static final List<String> ALL_IN_LOWER_CASE =
      Stream.concat(NEVER.stream(), ONLY_ON_READS.stream()).map(Ascii::toLowerCase).toList();

  private Headers() {}

  /** Whether a call that takes an {@code Idempotency-Key} might be refused for a header. */
  public static boolean mayRefuse(Head head) {
    for (String name : ALL_IN_LOWER_CASE) {
      if (head.hasField(name)) {
        return true;
      }
    }
    return false;
  }

  static void check(RequestHead request, Endpoint endpoint) {
    NEVER.forEach(name -> refuse(request, name));
    if (endpoint.is(Trait.HARMLESS)) {
      return;
    }
    ONLY_ON_READS.forEach(name -> refuse(request, name));
    if (!endpoint.is(Trait.KEYED) && !request.idempotencyKey().isEmpty()) {
      throw Code.BAD_REQUEST.because(
          "the header Idempotency-Key is not supported here; only a query, a new job, and a"
              + " database's create or delete can be repeated under a key");
    }
  }

  /** For queries, whose clients send no other of these headers. */
  public static void refuseEncryption(RequestHead request) {
    refuse(request, ENCRYPTION_KEY);
  }

  private static void refuse(RequestHead request, String name) {
    if (!request.header(name).isEmpty()) {
      throw Code.BAD_REQUEST.because("the header " + name + " is not supported");
    }
  }
}
