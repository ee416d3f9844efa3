package dev.flotilla.edge.http.parse;

import static dev.flotilla.edge.http.parse.Syntax.malformed;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Buffer;
import java.util.HexFormat;
import java.util.Set;

/**
 * Finds one request's body among the bytes that follow its head, whether it has a length or comes
 * in chunks (RFC 9112, 7.1). Extensions and trailers are checked and dropped.
 */
public final class BodyDecoder {
  /** Of a chunk's first line, and of the last chunk's with all the trailers. */
  private static final int MAX_FRAMING_BYTES = 4 << 10;

  private static final long MAX_CHUNK_BYTES = Integer.MAX_VALUE;
  private static final int MAX_NAME_LENGTH = 128;
  private static final Set<String> FRAMING_FIELDS =
      Set.of("content-length", "transfer-encoding", "trailer");

  private enum State {
    FIRST_DIGIT,
    DIGITS,
    START_OF_EXTENSION,
    EXTENSION_NAME,
    START_OF_VALUE,
    PLAIN_VALUE,
    QUOTED_VALUE,
    ESCAPE,
    END_OF_QUOTES,
    DATA,
    END_OF_DATA,
    START_OF_TRAILER,
    TRAILER_NAME,
    TRAILER_VALUE,
    LINE_FEED,
    DONE
  }

  private final boolean chunked;
  private State state;
  private State nextLine = State.DONE;

  /** Of the body, or of the chunk. */
  private long leftBytes;

  private int framingBytes;
  private String trailerName = "";

  public BodyDecoder(Head head) {
    this.chunked = head.isChunked();
    this.leftBytes = head.contentLength();
    this.state = chunked ? State.FIRST_DIGIT : leftBytes > 0 ? State.DATA : State.DONE;
  }

  public boolean isDone() {
    return state == State.DONE;
  }

  /**
   * Adds the body's bytes to {@code out}, and gives the offset at which it stopped. Throws {@code
   * BAD_REQUEST} if the chunks are malformed.
   */
  public int decode(byte[] bytes, int from, int until, Buffer out) {
    int at = from;
    while (at < until && !isDone()) {
      if (state == State.DATA) {
        int length = (int) Math.min(leftBytes, until - at);
        out.put(bytes, at, at + length);
        at += length;
        leftBytes -= length;
        framingBytes = 0;
        state = leftBytes > 0 ? State.DATA : chunked ? State.END_OF_DATA : State.DONE;
      } else if (++framingBytes > MAX_FRAMING_BYTES) {
        throw malformed("a chunk's extensions or the trailers are too long");
      } else {
        state = after(bytes[at++]);
      }
    }
    return at;
  }

  private State after(byte next) {
    boolean isToken = Syntax.isToken(next);
    return switch (state) {
      case FIRST_DIGIT -> digit(next);
      case DIGITS -> isToken ? digit(next) : endItem(next);
      case START_OF_EXTENSION -> expect(isToken, State.EXTENSION_NAME);
      case EXTENSION_NAME -> isToken ? state : next == '=' ? State.START_OF_VALUE : endItem(next);
      case START_OF_VALUE -> next == '"' ? State.QUOTED_VALUE : expect(isToken, State.PLAIN_VALUE);
      case PLAIN_VALUE -> isToken ? state : endItem(next);
      case QUOTED_VALUE ->
          next == '"'
              ? State.END_OF_QUOTES
              : expect(isQuotable(next), next == '\\' ? State.ESCAPE : state);
      case ESCAPE -> expect(isQuotable(next), State.QUOTED_VALUE);
      case END_OF_QUOTES -> endItem(next);
      case END_OF_DATA -> expect(next == '\r', endLine(State.FIRST_DIGIT));
      case START_OF_TRAILER -> next == '\r' ? endLine(State.DONE) : trailerName(next);
      case TRAILER_NAME -> next == ':' ? endTrailerName() : trailerName(next);
      case TRAILER_VALUE ->
          next == '\r' ? endLine(State.START_OF_TRAILER) : expect(Syntax.isText(next), state);
      case LINE_FEED -> expect(next == '\n', nextLine);
      case DATA, DONE -> throw new IllegalStateException("no framing is due in " + state);
    };
  }

  private State digit(byte next) {
    boolean valid = HexFormat.isHexDigit(next);
    leftBytes = valid ? 16 * leftBytes + HexFormat.fromHexDigit(next) : 0;
    return expect(valid && leftBytes <= MAX_CHUNK_BYTES, State.DIGITS);
  }

  /** After a chunk's size, or one of its extensions. */
  private State endItem(byte next) {
    return next == ';'
        ? State.START_OF_EXTENSION
        : expect(next == '\r', endLine(leftBytes > 0 ? State.DATA : State.START_OF_TRAILER));
  }

  private State trailerName(byte next) {
    trailerName += Ascii.toLowerCase((char) next);
    return expect(
        Syntax.isToken(next) && trailerName.length() <= MAX_NAME_LENGTH, State.TRAILER_NAME);
  }

  private State endTrailerName() {
    boolean isAllowed = !FRAMING_FIELDS.contains(trailerName);
    trailerName = "";
    return expect(isAllowed, State.TRAILER_VALUE);
  }

  private State endLine(State next) {
    nextLine = next;
    return State.LINE_FEED;
  }

  private static boolean isQuotable(byte next) {
    return next > 0 && Syntax.isText(next);
  }

  private static State expect(boolean valid, State next) {
    if (!valid) {
      throw malformed("a chunk of its body is malformed");
    }
    return next;
  }
}
