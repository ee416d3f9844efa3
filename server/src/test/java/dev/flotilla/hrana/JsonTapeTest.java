package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Fuzzes the parser against Jackson. */
class JsonTapeTest {
  private static final ObjectMapper LIBRARY =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final List<String> SEEDS =
      List.of(
          "{\"a\":[1,-0,2.5e+3,1E-2,true,false,null],\"b\":{\"c\":\"\",\"d\":[[],{}]}}",
          " [ \"é€😀\" ,\t\"\\u00e9\\ud83d\\ude00\\n\\\\\\\"\\/\" ,\r\n{ \"\\u0061\" : 0.0 } ] ",
          "[0]");

  private static final byte[] ALPHABET = "{}[]:,\"\\ \n\t0019-+.eEuaftrnl/é\0".getBytes(UTF_8);

  private final JsonTape tape = new JsonTape();

  @Test
  void itAcceptsWhatTheLibraryDoesAndFindsTheSameValues() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int accepted = 0;
    for (int round = 0; round < 300_000; round++) {
      byte[] text = SEEDS.get(random.nextInt(SEEDS.size())).getBytes(UTF_8);
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        text = mutate(text, random);
      }
      Optional<JsonNode> ours = byTape(text);
      assertThat(ours).as(new String(text, UTF_8)).isEqualTo(byLibrary(text));
      accepted += ours.isPresent() ? 1 : 0;
    }
    assertThat(accepted).isGreaterThan(10_000);
  }

  private static byte[] mutate(byte[] text, SplittableRandom random) {
    int from = random.nextInt(text.length + 1);
    int until = Math.min(text.length, from + random.nextInt(3));
    byte[] inserted = new byte[random.nextInt(2)];
    Arrays.fill(
        inserted,
        random.nextInt(8) == 0
            ? (byte) random.nextInt()
            : ALPHABET[random.nextInt(ALPHABET.length)]);
    return Bytes.concat(
        Arrays.copyOf(text, from), inserted, Arrays.copyOfRange(text, until, text.length));
  }

  /** Given bytes, the library would guess at other encodings, and pass overlong UTF-8. */
  private static Optional<JsonNode> byLibrary(byte[] text) {
    try {
      return Optional.of(LIBRARY.readTree(new String(text, UTF_8)))
          .filter(tree -> !tree.isMissingNode() && Utf8.isWellFormed(text));
    } catch (IOException refused) {
      return Optional.empty();
    }
  }

  private Optional<JsonNode> byTape(byte[] text) throws IOException {
    try {
      tape.parse(Buffer.wrap(text));
    } catch (Failure refused) {
      return Optional.empty();
    }
    return Optional.of(treeOf(0));
  }

  private JsonNode treeOf(int value) throws IOException {
    String spelling =
        new String(tape.text(), tape.from(value), tape.until(value) - tape.from(value), UTF_8);
    return switch (tape.kind(value)) {
      case OBJECT -> {
        ObjectNode object = LIBRARY.createObjectNode();
        for (int name = value + 1; name < tape.after(value); name = tape.after(name + 1)) {
          object.set(treeOf(name).asText(), treeOf(name + 1));
        }
        yield object;
      }
      case ARRAY -> {
        ArrayNode array = LIBRARY.createArrayNode();
        for (int each = value + 1; each < tape.after(value); each = tape.after(each)) {
          array.add(treeOf(each));
        }
        yield array;
      }
      case STRING -> LIBRARY.getNodeFactory().textNode(spelling);
      case ESCAPED_STRING -> LIBRARY.readTree('"' + spelling + '"');
      case NUMBER, TRUE, FALSE, NULL -> LIBRARY.readTree(spelling);
    };
  }
}
