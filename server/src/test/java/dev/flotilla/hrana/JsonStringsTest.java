package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.Stmt;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonStringsTest {
  private static final String PADDING = "a".repeat(Buffer.KEPT_BYTES);
  private static final List<String> SPELLINGS =
      List.of(
          "a",
          " ",
          "u",
          "é",
          "€",
          "😀",
          "\\\"",
          "\\\\",
          "\\/",
          "\\b",
          "\\f",
          "\\n",
          "\\r",
          "\\t",
          "\\u0000",
          "\\u0022",
          "\\u005C",
          "\\u00e9",
          "\\u20AC",
          "\\uffff",
          "\\ud83d\\uDE00");

  @Test
  void stringsOfEveryLengthReadAsTheLibraryReadsThem() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      String sql = randomString(random);
      String text = randomString(random);
      byte[] blob = new byte[random.nextInt(2 * Buffer.KEPT_BYTES)];
      random.nextBytes(blob);
      String base64 = Base64.getEncoder().encodeToString(blob).replace("/", "\\/");
      String statement =
          """
          {"other":%s,"sql": %s,"args":[{"value":%s,"type":"text"},{"type":"blob","base64":"%s"}]}\
          """
              .formatted(randomString(random), sql, text, base64);

      Stmt read = read(ByteString.copyFromUtf8(pipeline(statement)));

      ObjectMapper library = new ObjectMapper();
      assertThat(read.getSql()).isEqualTo(library.readValue(sql, String.class));
      assertThat(read.getArgs(0).getText())
          .isEqualTo(ByteString.copyFromUtf8(library.readValue(text, String.class)));
      assertThat(read.getArgs(1).getBlob()).isEqualTo(ByteString.copyFrom(blob));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\x",
        "\\u12",
        "\\u12g4",
        "\\ud83d",
        "\\ud83da",
        "\\ude00\\ud83d",
        "\\ud83d\\n",
        "\n",
        "ÿ",
        "Ã",
        "\\",
        "\\é"
      })
  void aBadOneIsRefused(String latin1Ending) {
    String statement =
        "{\"args\":[{\"type\":\"text\",\"value\":\"" + PADDING + latin1Ending + "\"}]}";
    assertThatThrownBy(() -> read(ByteString.copyFrom(pipeline(statement), ISO_8859_1)))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(Code.BAD_REQUEST));
  }

  private static String randomString(SplittableRandom random) {
    StringBuilder text = new StringBuilder("\"");
    int length = random.nextInt(2 * Buffer.KEPT_BYTES);
    while (text.length() < length) {
      text.append(SPELLINGS.get(random.nextInt(SPELLINGS.size())));
    }
    return text.append('"').toString();
  }

  private static String pipeline(String statement) {
    return "{\"requests\":[{\"type\":\"execute\",\"stmt\":" + statement + "}]}";
  }

  private static Stmt read(ByteString body) {
    return Typed.read(new JsonEncoding(), body).getRequests(0).getExecute().getStmt();
  }
}
