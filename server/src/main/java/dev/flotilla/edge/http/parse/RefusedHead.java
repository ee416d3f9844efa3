package dev.flotilla.edge.http.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import java.util.regex.Pattern;

/**
 * Reads on to the end of a head that is malformed or too large, for a {@link
 * dev.flotilla.edge.http.Service.Refuser}, which has to see the body. It keeps only the lines that
 * it takes to find that and to answer. The request is never run, and its connection takes no other.
 */
public final class RefusedHead {
  private static final Pattern KEPT =
      Pattern.compile("(?i)(content-length|content-type|transfer-encoding|expect|origin):");

  private final Failure reason;
  private final StringBuilder kept = new StringBuilder();
  private final StringBuilder line = new StringBuilder();
  private boolean ended;

  public RefusedHead(Failure reason) {
    this.reason = reason;
  }

  public Failure reason() {
    return reason;
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Takes what belongs to the head, and gives the offset at which that ends. */
  public int onBytes(byte[] bytes, int from, int until) {
    int at = from;
    while (at < until && !ended) {
      char next = (char) Byte.toUnsignedInt(bytes[at++]);
      if (next == '\n') {
        onLine(line.toString().replace("\r", ""));
        line.setLength(0);
      } else if (kept.length() + line.length() < Head.MAX_BYTES) {
        line.append(next);
      }
    }
    return at;
  }

  private void onLine(String text) {
    if (text.isEmpty()) {
      ended = !kept.isEmpty();
    } else if (kept.isEmpty() || KEPT.matcher(text).lookingAt()) {
      kept.append(text).append("\r\n");
    }
  }

  /** Of the lines so far. */
  public Head toHead() {
    try {
      return Head.of(Buffer.wrap((kept + "Connection: close\r\n\r\n").getBytes(ISO_8859_1)));
    } catch (Failure malformed) {
      return Head.unreadable();
    }
  }
}
