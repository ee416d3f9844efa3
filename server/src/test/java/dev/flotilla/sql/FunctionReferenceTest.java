package dev.flotilla.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the functions of text to SQLite's, the JDK's or a definition, on text of every script. */
class FunctionReferenceTest extends SessionFixture {
  private static final List<List<Integer>> SCRIPTS =
      List.copyOf(
          IntStream.rangeClosed(1, Character.MAX_CODE_POINT)
              .filter(point -> Character.UnicodeScript.of(point) != Character.UnicodeScript.UNKNOWN)
              .boxed()
              .collect(
                  Collectors.groupingBy(
                      Character.UnicodeScript::of, TreeMap::new, Collectors.toList()))
              .values());

  private record Inputs(String a, String b, int n) {}

  /** Texts of few letters, so that searches find something. */
  private static List<Inputs> inputs() {
    Random random = new Random(1);
    return IntStream.range(0, 10 * SCRIPTS.size())
        .mapToObj(round -> {
          List<Integer> own = SCRIPTS.get(round % SCRIPTS.size());
          List<Integer> other = SCRIPTS.get(random.nextInt(SCRIPTS.size()));
          List<Integer> letters =
              (text(random, own, 2) + text(random, other, 1)).codePoints().boxed().toList();
          return new Inputs(
              text(random, letters, random.nextInt(8)),
              text(random, letters, 1 + random.nextInt(3)),
              1 + random.nextInt(9));
        })
        .toList();
  }

  private static String text(Random random, List<Integer> letters, int length) {
    return spell(random.ints(length, 0, letters.size()).map(letters::get));
  }

  private static String spell(IntStream points) {
    return points.mapToObj(Character::toString).collect(Collectors.joining());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          char_length(a) => length(a)
          text_size(a) + bit_length(a) => 9 * octet_length(a)
          text_substring(a, n, 2) => substr(a, n, 2)
          text_slice(a, 2, n) => substr(a, 2, max(n - 2, 0))
          text_left(a, n) || text_left(a, -n) => substr(a, 1, n) || substr(a, 1, max(length(a) - n, 0))
          text_right(a, n) || text_right(a, -n) => substr(a, -n) || substr(a, n + 1)
          strpos(a, b) || text_contains(a, b) => instr(a, b) || (instr(a, b) > 0)
          text_last_index(a, b) => (SELECT ifnull(max(i), 0) FROM each WHERE substr(a, i, length(b)) = b)
          starts_with(a, b) || text_has_suffix(a, b) => (instr(a, b) = 1) || (substr(a, -length(b)) = b)
          text_count(a, b) => (length(a) - length(replace(a, b, ''))) / length(b)
          text_replace(a, b, 'é') => replace(a, b, 'é')
          split_part(a, b, 1) => iif(instr(a, b), substr(a, 1, instr(a, b) - 1), a)
          btrim(a, b) || text_ltrim(a, b) || text_rtrim(a, b) => trim(a, b) || ltrim(a, b) || rtrim(a, b)
          repeat(b, n) => replace(printf('%.*c', n, '.'), '.', b)
          lpad(a, n, b) => substr(repeat(b, n), 1, max(n - length(a), 0)) || substr(a, 1, n)
          rpad(a, n, b) => substr(a || repeat(b, n), 1, n)
          text_join(b, b || a, NULL, n) || text_concat(a, NULL) => concat_ws(b, b || a, NULL, n) || a
          reverse(a) => (SELECT ifnull(group_concat(c, '' ORDER BY i DESC), '') FROM each)
          translate(a, b, '😀é') => (SELECT ifnull(group_concat(iif(instr(b, c), substr('😀é', instr(b, c), 1), c), '' ORDER BY i), '') FROM each)
          hamming(a, reverse(a)) => (SELECT count(*) FROM each WHERE c != substr(a, -i, 1))
          text_like('_%' || b, a) => text_casefold(a) LIKE '_%' || text_casefold(b)
          regexp_replace(a, '\\Q' || b || '\\E', '<$0>') => replace(a, b, '<' || b || '>')
          regexp_capture(a, '(?s).(.)', 1) => nullif(substr(a, 2, 1), '')
          regexp_like(text_upper(a), '(?i)\\Q' || b) => instr(text_casefold(text_upper(a)), text_casefold(b)) > 0
          encode(a, 'hex') => lower(hex(a))
          decode(encode(a, 'base32'), 'base32') || decode(encode(a, 'url'), 'url') => a || a
          translit(a) GLOB '*[^' || char(1, 45, 127) || ']*' => 0
          """)
  void agreesWithSqlite(String ours, String reference) {
    Client client = connect();
    String query =
        """
        WITH given (a, b, n) AS (VALUES (?, ?, ?)),
          each (i, c) AS (SELECT value, substr(a, value, 1) FROM given, generate_series(1, length(a)))
        SELECT quote(%s) FROM given
        """;
    for (Inputs given : inputs()) {
      assertThat(client.query(query.formatted(ours), given.a, given.b, given.n))
          .as("%s", given)
          .isEqualTo(client.query(query.formatted(reference), given.a, given.b, given.n));
    }
  }

  @Test
  void casesAndEncodingsAgreeWithTheJdk() {
    Client client = connect();
    for (Inputs given : inputs()) {
      String text = given.a;
      assertThat(
              client.query(
                  "SELECT text_upper(?1), text_lower(?1), encode(?1, 'base64'), encode(?1, 'url')",
                  text))
          .isEqualTo(
              String.join(
                  "|",
                  map(text, Character::toUpperCase),
                  map(text, Character::toLowerCase),
                  Base64.getEncoder().encodeToString(text.getBytes(UTF_8)),
                  URLEncoder.encode(text, UTF_8)
                      .replace("+", "%20")
                      .replace("*", "%2A")
                      .replace("%7E", "~")));
    }
  }

  private static String map(String text, IntUnaryOperator mapping) {
    return spell(text.codePoints().map(mapping));
  }

  @Test
  void distancesCountLettersWhateverTheirScript() {
    Client client = connect();
    String query =
        "SELECT levenshtein(?1, ?2), dlevenshtein(?1, ?2), osa_distance(?1, ?2), jaro_winkler(?1,"
            + " ?2)";
    for (Inputs given : inputs()) {
      List<Integer> letters = (given.a + given.b).codePoints().boxed().toList();
      IntUnaryOperator toAscii = point -> 'a' + letters.indexOf(point);
      String a = map(given.a, toAscii);
      String b = map(given.b, toAscii);
      assertThat(client.query(query, given.a, given.b))
          .as("%s", given)
          .isEqualTo(client.query(query, a, b))
          .startsWith(edits(a, b) + "|");
    }
  }

  private static int edits(String a, String b) {
    if (a.isEmpty() || b.isEmpty()) {
      return a.length() + b.length();
    }
    int replacing = edits(a.substring(1), b.substring(1)) + (a.charAt(0) == b.charAt(0) ? 0 : 1);
    return Math.min(replacing, 1 + Math.min(edits(a.substring(1), b), edits(a, b.substring(1))));
  }
}
