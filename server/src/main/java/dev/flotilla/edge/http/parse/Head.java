package dev.flotilla.edge.http.parse;

import static dev.flotilla.edge.http.parse.Syntax.equalsIgnoreCase;
import static dev.flotilla.edge.http.parse.Syntax.malformed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.flotilla.runtime.Buffer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * Parses the head of a request where it lies, and allocates nothing. It refuses whatever a proxy
 * might frame in another way (RFC 9112, 11.2): a bare CR or LF, a folded line, a space before a
 * colon, two lengths, or any transfer coding but a lone {@code chunked}.
 */
public final class Head {
  static final int MAX_BYTES = 12 << 10;

  private static final String VERSION = " HTTP/1.";
  private static final String BEARER = "bearer ";
  private static final int MAX_LENGTH_DIGITS = 18;
  private static final int NONE = -1;

  // The offsets that each field has in the table.
  private static final int NAME = 0;
  private static final int COLON = 1;
  private static final int VALUE = 2;
  private static final int END = 3;
  private static final int OFFSETS = 4;

  private byte[] bytes = {};
  private int start;
  private int methodStart;
  private int methodEnd;
  private int targetEnd;
  private int end;
  private boolean http10;

  private int[] table = new int[16 * OFFSETS];
  private int tableSize;

  // What the fields say. A number names the first such field, by its place in the table.
  private long contentLength;
  private boolean chunked;
  private boolean asksToClose;
  private boolean asksToKeep;
  private boolean expectsContinue;
  private boolean compressed;
  private boolean hasOrigin;
  private int host;
  private int authorization;
  private int idempotencyKey;

  /** False if the head has not all arrived. Throws {@code BAD_REQUEST} if it cannot be valid. */
  public boolean parse(byte[] input, int from, int until) {
    reset(input, from);
    int limit = Math.min(until, from + MAX_BYTES);
    int at = requestLine(limit);
    while (at != NONE && at < limit && bytes[at] != '\r') {
      at = field(at, limit);
    }
    end = at == NONE ? NONE : endOfLine(at, limit);
    if (end == NONE && until - from >= MAX_BYTES) {
      throw malformed("its head is larger than " + MAX_BYTES + " bytes");
    }
    if (chunked && (contentLength != NONE || http10)) {
      throw malformed("Transfer-Encoding needs HTTP/1.1, and no Content-Length");
    }
    return end != NONE;
  }

  /** A head that has bytes of its own. */
  public static Head of(Buffer whole) {
    Head head = new Head();
    head.parse(Arrays.copyOf(whole.array(), whole.size()), 0, whole.size());
    return head;
  }

  /** Stands for a head that could not be parsed. */
  public static Head unreadable() {
    return of(Buffer.wrap("- / HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(ISO_8859_1)));
  }

  public Buffer copyTo(Buffer out) {
    return out.put(bytes, start, end);
  }

  public int sizeBytes() {
    return end - start;
  }

  /** Where the body starts. */
  public int end() {
    return end;
  }

  public String method() {
    return text(methodStart, methodEnd);
  }

  public String target() {
    return text(methodEnd + 1, targetEnd);
  }

  public void forEachField(BiConsumer<String, String> action) {
    for (int field = 0; field < tableSize; field += OFFSETS) {
      action.accept(text(table[field + NAME], table[field + COLON]), value(field));
    }
  }

  public boolean isHttp10() {
    return http10;
  }

  /** 0 if it is not given. */
  public long contentLength() {
    return Math.max(0, contentLength);
  }

  public boolean isChunked() {
    return chunked;
  }

  public boolean keepsAlive() {
    return !asksToClose && (asksToKeep || !http10);
  }

  public boolean expectsContinue() {
    return expectsContinue && !http10;
  }

  public boolean isCompressed() {
    return compressed;
  }

  public boolean hasOrigin() {
    return hasOrigin;
  }

  public boolean targetEndsWith(byte[] suffix) {
    int from = targetEnd - suffix.length;
    return from > methodEnd && Arrays.equals(bytes, from, targetEnd, suffix, 0, suffix.length);
  }

  public boolean hasField(String lowerCaseName) {
    for (int field = 0; field < tableSize; field += OFFSETS) {
      if (isNamed(field, lowerCaseName)) {
        return true;
      }
    }
    return false;
  }

  /** Empty if there is none. */
  public String idempotencyKey() {
    return idempotencyKey == NONE ? "" : value(idempotencyKey);
  }

  /**
   * Adds all that says what is asked for and by whom: the method, the target, the credentials and,
   * if wanted, the host. Heads that differ in any of them never add the same bytes.
   */
  public Buffer identify(Buffer out, boolean withHost) {
    out.put(bytes, methodStart, targetEnd);
    addValue(out, withHost ? host : NONE);
    addValue(out, authorization);
    return out;
  }

  /** Empty if there is none. */
  public String bearerToken() {
    if (authorization == NONE) {
      return "";
    }
    int from = table[authorization + VALUE];
    int until = table[authorization + END];
    int token = Math.min(until, from + BEARER.length());
    return equalsIgnoreCase(bytes, from, token, BEARER) ? text(token, until).strip() : "";
  }

  private void reset(byte[] input, int from) {
    bytes = input;
    start = from;
    tableSize = 0;
    contentLength = NONE;
    chunked = asksToClose = asksToKeep = expectsContinue = compressed = hasOrigin = false;
    host = authorization = idempotencyKey = NONE;
  }

  // Each of the next three gives the start of the next line, or NONE if its own is not whole.

  private int requestLine(int limit) {
    methodStart = start;
    // Some clients end a body with an empty line (RFC 9112, 2.2).
    while (methodStart < limit && bytes[methodStart] == '\r') {
      methodStart = endOfLine(methodStart, limit);
      if (methodStart == NONE) {
        return NONE;
      }
    }
    methodEnd = Syntax.endOfToken(bytes, methodStart, limit);
    if (methodEnd == limit) {
      return NONE;
    }
    if (methodEnd == methodStart || bytes[methodEnd] != ' ') {
      throw malformed("it does not start with a method");
    }
    targetEnd = Syntax.endOfWord(bytes, methodEnd + 1, limit);
    int minor = targetEnd + VERSION.length();
    for (int at = targetEnd; at < Math.min(minor, limit); at++) {
      if (bytes[at] != VERSION.charAt(at - targetEnd) || targetEnd == methodEnd + 1) {
        throw badRequestLine();
      }
    }
    if (minor >= limit) {
      return NONE;
    }
    http10 = bytes[minor] == '0';
    if (!http10 && bytes[minor] != '1') {
      throw badRequestLine();
    }
    return endOfLine(minor + 1, limit);
  }

  private int field(int name, int limit) {
    int colon = Syntax.endOfToken(bytes, name, limit);
    if (colon == limit) {
      return NONE;
    }
    if (colon == name || bytes[colon] != ':') {
      throw malformed("a header's line must start with a name and a colon");
    }
    int until = Syntax.endOfText(bytes, colon + 1, limit);
    int next = endOfLine(until, limit);
    if (next != NONE) {
      int from = skipBlanks(colon + 1, until);
      add(name, colon, from, trimBlanks(from, until));
    }
    return next;
  }

  private int endOfLine(int at, int limit) {
    if ((at < limit && bytes[at] != '\r') || (at + 1 < limit && bytes[at + 1] != '\n')) {
      throw malformed("a line must end with CR LF, and hold no other control character");
    }
    return at + 1 < limit ? at + 2 : NONE;
  }

  private void add(int name, int colon, int from, int until) {
    int field = tableSize;
    if (field == table.length) {
      table = Arrays.copyOf(table, 2 * field);
    }
    table[field + NAME] = name;
    table[field + COLON] = colon;
    table[field + VALUE] = from;
    table[field + END] = until;
    tableSize += OFFSETS;
    if (isNamed(field, "content-length")) {
      readLength(from, until);
    } else if (isNamed(field, "authorization")) {
      authorization = only(authorization, field, "Authorization");
    } else if (isNamed(field, "host")) {
      host = only(host, field, "Host");
    } else if (isNamed(field, "connection")) {
      readOptions(from, until);
    } else if (isNamed(field, "transfer-encoding")) {
      if (chunked || !equalsIgnoreCase(bytes, from, until, "chunked")) {
        throw malformed("the only Transfer-Encoding is chunked, given once");
      }
      chunked = true;
    } else if (isNamed(field, "idempotency-key")) {
      idempotencyKey = only(idempotencyKey, field, "Idempotency-Key");
    } else if (isNamed(field, "content-encoding")) {
      compressed |= !equalsIgnoreCase(bytes, from, until, "identity");
    } else if (isNamed(field, "expect")) {
      expectsContinue |= equalsIgnoreCase(bytes, from, until, "100-continue");
    } else {
      hasOrigin |= isNamed(field, "origin");
    }
  }

  private boolean isNamed(int field, String name) {
    return equalsIgnoreCase(bytes, table[field + NAME], table[field + COLON], name);
  }

  private static int only(int earlier, int field, String name) {
    if (earlier != NONE) {
      throw malformed("it has two " + name + " headers");
    }
    return field;
  }

  private void readLength(int from, int until) {
    boolean valid = contentLength == NONE && from < until && until - from <= MAX_LENGTH_DIGITS;
    contentLength = 0;
    for (int at = from; valid && at < until; at++) {
      valid = bytes[at] >= '0' && bytes[at] <= '9';
      contentLength = 10 * contentLength + bytes[at] - '0';
    }
    if (!valid) {
      throw malformed("Content-Length must be one number, given once");
    }
  }

  private void readOptions(int from, int until) {
    for (int option = from, comma; option < until; option = skipBlanks(comma + 1, until)) {
      comma = option;
      while (comma < until && bytes[comma] != ',') {
        comma++;
      }
      asksToClose |= equalsIgnoreCase(bytes, option, trimBlanks(option, comma), "close");
      asksToKeep |= equalsIgnoreCase(bytes, option, trimBlanks(option, comma), "keep-alive");
    }
  }

  private int skipBlanks(int from, int until) {
    int at = from;
    while (at < until && Syntax.isBlank(bytes[at])) {
      at++;
    }
    return at;
  }

  private int trimBlanks(int from, int until) {
    int at = until;
    while (at > from && Syntax.isBlank(bytes[at - 1])) {
      at--;
    }
    return at;
  }

  private void addValue(Buffer out, int field) {
    out.put('\n');
    if (field != NONE) {
      out.put(bytes, table[field + VALUE], table[field + END]);
    }
  }

  private String value(int field) {
    return text(table[field + VALUE], table[field + END]);
  }

  private String text(int from, int until) {
    return new String(bytes, from, until - from, ISO_8859_1);
  }

  private static RuntimeException badRequestLine() {
    return malformed("its first line must be a method, a path, and HTTP/1.1 or HTTP/1.0");
  }
}
