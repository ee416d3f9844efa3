package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Typed reads from a JSON text, with errors that say where the text went wrong. */
final class JsonInput {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Encoding.MAX_DEPTH)
                  // The size of the request bounds its strings.
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** Reads the value that the input stands at. */
  interface Reader<T> {
    T read(JsonInput in) throws IOException;
  }

  private final JsonParser parser;
  private final @Nullable LongStrings longStrings;

  private JsonInput(JsonParser parser, @Nullable LongStrings longStrings) {
    this.longStrings = longStrings;
    this.parser = parser;
  }

  static <T> T parse(ByteString text, Reader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(text.newInput())) {
      if (parser.nextToken() == null) {
        throw Code.BAD_REQUEST.because("the request is empty; expected a JSON object");
      }
      T value = reader.read(new JsonInput(parser, LongStrings.in(text)));
      if (parser.nextToken() != null) {
        throw Code.BAD_REQUEST.because("the request goes on after its JSON object");
      }
      return value;
    } catch (JsonEOFException e) {
      throw Code.BAD_REQUEST.because("the request is not valid JSON: it ends too early");
    } catch (JsonProcessingException e) {
      throw Code.BAD_REQUEST.because("the request is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw Code.BAD_REQUEST.because("the request is not valid JSON: " + e.getMessage());
    }
  }

  /** Enters an object, and gives the name of its first field. See {@link #nextField}. */
  @Nullable String firstField() throws IOException {
    expect(parser.isExpectedStartObjectToken(), "an object");
    return nextField();
  }

  /** Moves to the next field's value, or gives null at the end. Null fields count as absent. */
  @Nullable String nextField() throws IOException {
    String name = parser.nextFieldName();
    while (name != null && parser.nextToken() == JsonToken.VALUE_NULL) {
      name = parser.nextFieldName();
    }
    return name;
  }

  <T> List<T> array(Reader<T> element) throws IOException {
    expect(parser.isExpectedStartArrayToken(), "an array");
    List<T> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(element.read(this));
    }
    return elements;
  }

  String string() throws IOException {
    expect(parser.hasToken(JsonToken.VALUE_STRING), "a string");
    ByteBuffer utf8 = longString();
    if (utf8 != null) {
      return UnsafeByteOperations.unsafeWrap(utf8).toStringUtf8();
    }
    String text = parser.getText();
    try {
      var _ = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw invalid("the string has an unpaired surrogate, which UTF-8 cannot hold");
    }
    return text;
  }

  /** The value as UTF-8 if it is a long string, or else null. */
  @Nullable ByteBuffer longString() {
    return longStrings != null && parser.hasToken(JsonToken.VALUE_STRING)
        ? longStrings.at(parser.currentTokenLocation().getByteOffset())
        : null;
  }

  /** A string, as UTF-8. */
  ByteBuffer utf8() throws IOException {
    ByteBuffer utf8 = longString();
    return utf8 != null ? utf8 : ByteBuffer.wrap(string().getBytes(UTF_8));
  }

  boolean isNumber() {
    return parser.currentToken().isNumeric();
  }

  /** A number as it was spelled, or a string. */
  String scalar() throws IOException {
    return isNumber() ? parser.getText() : string();
  }

  int int32() throws IOException {
    expect(
        parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getNumberType() == JsonParser.NumberType.INT,
        "a 32-bit integer");
    return parser.getIntValue();
  }

  int uint32() throws IOException {
    expect(
        parser.hasToken(JsonToken.VALUE_NUMBER_INT) && parser.getLongValue() >>> Integer.SIZE == 0,
        "an unsigned 32-bit integer");
    return (int) parser.getLongValue();
  }

  boolean bool() throws IOException {
    expect(parser.currentToken().isBoolean(), "true or false");
    return parser.getBooleanValue();
  }

  /** Passes over a field that a later version of the protocol may have added. */
  void skip() throws IOException {
    parser.skipChildren();
  }

  /** For a field of the object that has just ended. */
  <T> T required(@Nullable T value, String field) {
    if (value == null) {
      throw invalid("\"" + field + "\" is missing or null");
    }
    return value;
  }

  Failure unknownType(String type) {
    return invalid("unknown type " + quote(type));
  }

  Failure invalid(String problem) {
    String path = parser.getParsingContext().pathAsPointer().toString();
    return Code.BAD_REQUEST.because(
        "invalid request" + (path.isEmpty() ? "" : " at " + path) + ": " + problem);
  }

  static String quote(String text) {
    return '"' + Ascii.truncate(text, 40, "...") + '"';
  }

  private void expect(boolean found, String expected) {
    if (!found) {
      throw invalid("expected " + expected);
    }
  }
}
