package dev.flotilla.cli.apps;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import io.modelcontextprotocol.spec.McpSchema.ErrorCodes;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;

/** Reads JSON-RPC messages, one a line. A line that is bad or too long spoils no other. */
final class McpLines {
  private static final int MAX_BYTES = 16 << 20;

  /** A line that holds no message. {@code id} is null in JSON's sense if it could not be read. */
  static final class BadLine extends Exception {
    final transient JsonNode id;
    final int code;

    BadLine(JsonNode id, int code, String message) {
      super(message);
      this.id = id;
      this.code = code;
    }
  }

  private final ObjectMapper json;
  private final InputStream input;
  private boolean hasEnded;

  McpLines(ObjectMapper json, InputStream input) {
    this.json = json;
    this.input = input;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Gives a missing node for a blank line. */
  JsonNode next() throws IOException, BadLine {
    Line line = new Line();
    byte[] bytes = line.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      JsonNode id = idIn(new SequenceInputStream(new ByteArrayInputStream(bytes), line));
      line.transferTo(OutputStream.nullOutputStream());
      throw new BadLine(
          id, ErrorCodes.INVALID_REQUEST, "a message may have 16 MiB; nothing was changed");
    }
    try {
      return json.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(bytes);
    } catch (JsonProcessingException | CharConversionException _) {
      throw new BadLine(NullNode.getInstance(), ErrorCodes.PARSE_ERROR, "the line is not JSON");
    }
  }

  /** It keeps nothing else of the message in memory. */
  private JsonNode idIn(InputStream message) throws IOException {
    try (JsonParser parser = json.createParser(message)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String field; (field = parser.nextFieldName()) != null; parser.skipChildren()) {
          if (parser.nextToken().isScalarValue() && field.equals("id")) {
            return parser.readValueAsTree();
          }
        }
      }
    } catch (JsonProcessingException | CharConversionException _) {
      // The refusal then goes without an id, as that of any line that cannot be read.
    }
    return NullNode.getInstance();
  }

  private final class Line extends InputStream {
    private boolean isOver;

    @Override
    public int read() throws IOException {
      int next = isOver ? '\n' : input.read();
      hasEnded |= next < 0;
      isOver = next < 0 || next == '\n';
      return isOver ? -1 : next;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = 0;
      for (int next; count < length && (next = read()) >= 0; count++) {
        into[offset + count] = (byte) next;
      }
      return count == 0 && length > 0 ? -1 : count;
    }
  }
}
