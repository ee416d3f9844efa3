package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegularExpressionsTest extends SessionFixture {
  /** The cases of one letter, or characters that have none. */
  private static final List<String> FAMILIES =
      List.of("yY", "kKK", "éÉ", "σςΣ", "вВᲀ", "ნᲜ", "𞤀𞤢", "Ꭰꭰ", "中𫠠", "7٣", "₽😀", " _");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      textBlock =
          """
          münchen ~ (?i)^[a-z\\x{00a1}-\\x{ffff}]+$ ~ 1
          В ~ (?i)ᲀ ~ 1
          yes ~ ^(Y|[Yy]es)$ ~ 1
          y ~ ^([Yy]es|Y)$ ~ 0
          y ~ ^(?:(?:Y|y)es|Y)$ ~ 0
          y ~ ^(?:(?i:y)\\d|Y)$ ~ 0
          ᲜᲘᲜᲝ𞤀𫠠 ~ ^\\pL+$ ~ 1
          ₽₺ ~ ^\\p{Sc}+$ ~ 1
          𞤀 ~ \\PL|\\p{^Adlam}|[^\\P{^L}] ~ 0
          𞤢 ~ (?i)[𞤀-𞤁] ~ 1
          aB ~ (?i:A)b ~ 0
          aB ~ ((?i)A)b ~ 0
          B ~ a(?i)x|b ~ 1
          AB ~ (?i)a(?-i)b ~ 0
          A.B ~ (?i)^(?P<name>\\Qa.\\E)\\142$ ~ 1
          AxB ~ (?i)\\Qa.b ~ 0
          ]-a ~ ^[]a-]+$ ~ 1
          a1! ~ ^[[:alpha:]][[:^alpha:]][[:punct:]]$ ~ 1
          k ~ (?i)[^K]|\\W ~ 0
          b ~ ab|c|d ~ 0
          c ~ a|b|cd ~ 0
          b ~ a(?i)b|c ~ 0
          B ~ (?i)a|b ~ 1
          x ~ a|b| ~ 1
          x ~ a|. ~ 1
          x ~ a|\\. ~ 0
          a{,2} ~ ^a{,2}$ ~ 1
          """)
  void matches(String text, String pattern, String expected) {
    assertThat(connect().query("SELECT ? REGEXP ?", text, pattern)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a|*",
        "a)",
        "([a]",
        "[a",
        "[a-",
        "[b-a]",
        "\\",
        "\\1",
        "\\x{110000}",
        "\\p{greek}",
        "\\p{L",
        "[[:word1:]]",
        "[\\b]",
        "(?=a)",
        "(?i-)a"
      })
  void refuses(String pattern) {
    assertThat(connect().error("SELECT 'a' REGEXP ?", pattern))
        .startsWith("SQLITE_ERROR: regexp(): ")
        .doesNotContain("d800", "(?:)");
  }

  @Test
  void theLongestPatternOfLargeSetsCompiles() {
    assertThat(connect().query("SELECT ? REGEXP ?", "é".repeat(340), "(?i)" + "\\pL".repeat(340)))
        .isEqualTo("1");
  }

  @Test
  void theLongestCommonStartCompiles() {
    String start = "é".repeat(508);
    assertThat(
            connect().query("SELECT ? REGEXP ?", start + "B", "(?i)" + start + "a|" + start + "b"))
        .isEqualTo("1");
  }

  @Test
  void noLetterHangsAFleetThatIsNotYetFinalized() {
    Client client = connect();
    sessions.keepingTo(() -> 4);
    assertThat(
            client.query(
                """
                SELECT count(*) FROM generate_series(128, 0x1ffff)
                WHERE value NOT BETWEEN 0xd800 AND 0xdfff
                  AND (char(value) NOT REGEXP '(?i)' || char(value) OR '!' REGEXP '(?i)' || char(value))
                """))
        .isEqualTo("0");
    assertThat(client.query("SELECT 'ü' REGEXP '(?i)[\\x{a1}-\\x{ffff}]'")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomPatternsFindWhatTheJdkFinds(long seed) {
    Random random = new Random(seed);
    Client client = connect();
    for (int round = 0; round < 3_000; round++) {
      List<String> letters =
          (pick(random, FAMILIES) + pick(random, FAMILIES))
              .codePoints()
              .mapToObj(Character::toString)
              .toList();
      assertFindsWhatTheJdkFinds(client, alternatives(random, letters, 2), letters, random);
    }
  }

  @Test
  void listsWithCommonStartsFindWhatTheJdkFinds() {
    Random random = new Random(1);
    Client client = connect();
    for (int round = 0; round < 5_000; round++) {
      assertFindsWhatTheJdkFinds(client, list(random, 2), List.of("y", "Y", "7"), random);
    }
  }

  private static String list(Random random, int depth) {
    List<String> parts = List.of("y", "y", "Y", "Y", "7", "[Yy]", "(?i:y)", "\\d", "y{2}", ".");
    StringBuilder pattern = new StringBuilder();
    for (int left = 2 + random.nextInt(8); left > 0; left--) {
      pattern.append(
          depth > 0 && random.nextInt(6) == 0
              ? "(?:" + list(random, depth - 1) + ")"
              : pick(random, parts));
      pattern.append(random.nextInt(left > 1 ? 2 : 10) == 0 ? "|" : "");
    }
    return pattern.toString();
  }

  private static void assertFindsWhatTheJdkFinds(
      Client client, String pattern, List<String> letters, Random random) {
    Pattern reference = Pattern.compile(pattern, Pattern.UNICODE_CASE);
    for (int length = 0; length < 5; length++) {
      String text =
          IntStream.range(0, length)
              .mapToObj(_ -> pick(random, letters))
              .collect(Collectors.joining());
      Matcher match = reference.matcher(text);
      assertThat(client.query("SELECT quote(regexp_substr(?, ?))", text, pattern))
          .as("%s in %s", pattern, text)
          .isEqualTo(match.find() ? "'" + match.group() + "'" : "NULL");
    }
  }

  private static String alternatives(Random random, List<String> letters, int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int left = 1 + random.nextInt(5); left > 0; left--) {
      pattern.append(
          depth > 0 && random.nextInt(4) == 0
              ? pick(random, List.of("(", "(?:", "(?i:", "(?-i:", "((?i)"))
                  + alternatives(random, letters, depth - 1)
                  + ")"
              : character(random, letters)
                  + pick(random, List.of("", "", "", "", "?", "*", "+?", "{2}")));
      pattern.append(left > 1 && random.nextInt(3) == 0 ? "|" : "");
    }
    return pattern.toString();
  }

  private static String character(Random random, List<String> letters) {
    String two = pick(random, letters) + pick(random, letters);
    return switch (random.nextInt(8)) {
      case 0, 1 -> "[" + two + "]";
      case 2 -> "[^" + two + "]";
      case 3 -> pick(random, List.of(".", "\\pL", "\\PL", "\\pN", "\\p{Sc}", "\\d", "[\\S\\d]"));
      default -> pick(random, letters);
    };
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
