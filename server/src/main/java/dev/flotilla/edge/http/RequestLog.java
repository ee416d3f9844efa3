package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Buffer;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Gives an answer an id, and logs it under that id. Only errors and management calls come here, so
 * a query that succeeds pays nothing.
 */
public final class RequestLog {
  private static final Logger LOG = LoggerFactory.getLogger(RequestLog.class);

  private static final AsciiString REQUEST_ID = AsciiString.cached("X-Request-Id");

  /** A caller or its load balancer may choose the id, within these bounds. */
  private static final Pattern GIVEN_ID = Pattern.compile("[\\w.=-]{1,64}");

  /** A line is written on the loop, and an overloaded edge fails thousands of calls a second. */
  private static final int LINES_A_SECOND = 20;

  private final NodeContext context;
  private int lines;

  /** This second's errors that get no line have their ids counted up from it. */
  private long firstSkippedId;

  RequestLog(NodeContext context) {
    this.context = context;
  }

  public static String newId(NodeContext context, RequestHead request) {
    String given = request.header(REQUEST_ID);
    return !given.isEmpty() && GIVEN_ID.matcher(given).matches()
        ? given
        : HexFormat.of().toHexDigits(context.random().nextLong());
  }

  public static Response label(Response response, String id) {
    return response.with(REQUEST_ID, id);
  }

  /** The answer's id, which is chosen now if it has none. */
  private String identify(RequestHead request, Response response) {
    String id = response.head().headers().get(REQUEST_ID);
    if (id == null) {
      id = newId(context, request);
      label(response, id);
    }
    return id;
  }

  /** A caller's own mistakes are logged only at the level DEBUG. */
  void onError(RequestHead request, Response response) {
    String id = identify(request, response);
    int status = response.head().status().code();
    Level level = status >= 500 || status == 429 ? Level.WARN : Level.DEBUG;
    if (!LOG.isEnabledForLevel(level)) {
      return;
    }
    if (lines == 0) {
      firstSkippedId = context.random().nextLong();
      context.loop().schedule(Duration.ofSeconds(1), this::endSecond);
    }
    if (++lines <= LINES_A_SECOND) {
      LOG.atLevel(level)
          .addKeyValue("request_id", id)
          .addKeyValue("method", request.method())
          .addKeyValue("path", request.safePath())
          .addKeyValue("status", status)
          .addKeyValue("error", level == Level.WARN ? response.errorMessage() : "")
          .log("A request failed");
    }
  }

  /** Whether an error would get no line now, and this request needs no id of its own choosing. */
  boolean isSkipping(Head request) {
    return lines >= LINES_A_SECOND && !request.hasField("x-request-id");
  }

  /** Counts such an error, and adds the field with its id to the response's head. */
  void skip(Buffer head) {
    String id = HexFormat.of().toHexDigits(firstSkippedId + ++lines);
    head.put((REQUEST_ID + ": " + id + "\r\n").getBytes(US_ASCII));
  }

  private void endSecond() {
    if (lines > LINES_A_SECOND) {
      LOG.warn("{} more requests failed in the last second", lines - LINES_A_SECOND);
    }
    lines = 0;
  }
}
