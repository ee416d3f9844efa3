package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.stream.IntStream;

/** Writes JSON's strings and numbers between ready-made runs of punctuation and names. */
final class JsonOutput {
  static final byte[] NULL = raw("null");

  private static final byte[] TRUE = raw("true");
  private static final byte[] FALSE = raw("false");

  /** JSON has no infinity, but a number past the largest double is read as one. */
  private static final byte[] INFINITY = raw("1e999");

  /** Unpadded, as libSQL's server writes it and as some of its clients demand. */
  private static final Base64.Encoder BASE64 = Base64.getEncoder().withoutPadding();

  /** How each ASCII character is spelled in a string. */
  private static final byte[][] SPELLINGS =
      IntStream.range(0, 128)
          .mapToObj(ascii -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(ascii)))
          .toArray(byte[][]::new);

  private static final Output NOWHERE = new Output(new Buffer());

  private final StringBuilder digits = new StringBuilder();
  private Output output = NOWHERE;

  /** A run of JSON, in which {@code '} stands for a double quote. */
  static byte[] raw(String json) {
    return json.replace('\'', '"').getBytes(US_ASCII);
  }

  void open(Output to) {
    output = to;
  }

  void close() {
    output = NOWHERE;
  }

  JsonOutput put(byte[] raw) {
    output.buffer.put(raw);
    return this;
  }

  JsonOutput put(char punctuation) {
    output.buffer.put(punctuation);
    return this;
  }

  /** Comes before each element of an array. */
  JsonOutput element(int index) {
    output.drainIfFull();
    return index == 0 ? this : put(',');
  }

  JsonOutput endLine() {
    output.drainIfFull();
    return put('\n');
  }

  JsonOutput bool(boolean value) {
    return put(value ? TRUE : FALSE);
  }

  JsonOutput integer(long value) {
    digits.append(value);
    return putDigits();
  }

  JsonOutput real(double value) {
    if (Double.isInfinite(value)) {
      return (value < 0 ? put('-') : this).put(INFINITY);
    }
    digits.append(value);
    return putDigits();
  }

  /** The message's first string with this number, or null if it has none. */
  JsonOutput stringOrNull(WireReader message, int field) {
    return message.rewind().next(field) ? string(message) : put(NULL);
  }

  /** The field at which {@code reader} stands, which is valid UTF-8. */
  JsonOutput string(WireReader reader) {
    return string(reader.array(), reader.from(), reader.until());
  }

  JsonOutput string(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return string(utf8, 0, utf8.length);
  }

  JsonOutput base64(WireReader reader) {
    put('"');
    int pieceBytes = 3 * Output.PIECE_BYTES;
    for (int at = reader.from(); at < reader.until(); at += pieceBytes) {
      int length = Math.min(pieceBytes, reader.until() - at);
      ByteBuffer text = BASE64.encode(ByteBuffer.wrap(reader.array(), at, length));
      output.put(text.array(), 0, text.limit());
    }
    return put('"');
  }

  private JsonOutput string(byte[] utf8, int from, int until) {
    put('"');
    int plain = from;
    for (int at = from; at < until; at++) {
      byte next = utf8[at];
      if ((next & 0xe0) == 0 || next == '"' || next == '\\') {
        output.put(utf8, plain, at);
        output.put(SPELLINGS[next], 0, SPELLINGS[next].length);
        plain = at + 1;
      }
    }
    output.put(utf8, plain, until);
    return put('"');
  }

  private JsonOutput putDigits() {
    int at = output.buffer.extend(digits.length());
    byte[] bytes = output.buffer.array();
    for (int index = 0; index < digits.length(); index++) {
      bytes[at + index] = (byte) digits.charAt(index);
    }
    digits.setLength(0);
    return this;
  }
}
