package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TursoFunctionsTest extends SessionFixture {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          hex(md5('abc')) => '900150983CD24FB0D6963F7D28E17F72'
          hex(sha1(x'616263')) => 'A9993E364706816ABA3E25717850C26C9CD0D89D'
          substr(hex(sha256('abc')), 1, 16) => 'BA7816BF8F01CFEA'
          substr(hex(crypto_blake3('')), 1, 16) => 'AF1349B9F5F9A1A6'
          length(sha384('')) || length(sha512('')) => '4864'
          md5(NULL) => NULL
          encode('foobar', 'base64') || encode('f', 'base32') => 'Zm9vYmFyMY======'
          encode('a b/é', 'url') => 'a%20b%2F%C3%A9'
          decode('00Ff', 'hex') => X'00FF'
          uuid_str('{A0EEBC999C0B4EF8BB6D6BB9BD380A11}') => 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'
          uuid_str(uuid_blob('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11')) IS NOT NULL => 1
          uuid_blob('a0ee') => NULL
          uuid7_timestamp_ms('017f22e2-79b0-7cc3-98c4-dc0c0c07398f') => 1645557742000
          'ab12' REGEXP '^[a-z]+\\d{2}$' => 1
          'ab' REGEXP '^b' => 0
          NULL REGEXP 'a' => NULL
          regexp_substr('in 2027 or 2028', '\\d+') => '2027'
          regexp_capture('k=v', '(\\w)=(\\w)', 2) => 'v'
          regexp_capture('k=v', '(\\w)=(\\w)', 3) => NULL
          regexp_replace('a=1 b=2', '(?P<k>\\w)=(\\d)', '$2$$${k}') => '1$a 2$b'
          regexp_replace('😀b', 'b*', '-') => '-😀--'
          text_substring('h😀llo', 0, 3) || text_slice('hello', -4, -1) => 'h😀ell'
          text_left('hello', -1) || text_right('hello', 2.0) => 'helllo'
          lpad('7', 4, 'ab') || rpad('hello', 2) => 'aba7he'
          strpos('😀ab', 'b') || text_last_index('abab', 'a') || text_count('aaa', 'aa') => '331'
          split_part('a,b,c', ',', -1) || split_part('a,b', ',', 3) => 'c'
          text_replace('aaa', 'a', 'b', 2) || translate('hello', 'lo', '1') => 'bbahe11'
          text_join('-', 1, NULL, 'b') || text_concat(NULL, 'c') => '1-bc'
          btrim('xxaxx', 'x') || reverse('a😀') || repeat('z', 2) => 'a😀azz'
          text_upper('été') || text_title('élan VITAL') || text_casefold('ΣΑς') => 'ÉTÉÉlan Vitalσασ'
          text_like('%É_', 'cafés') || starts_with('ab', 'b') => '10'
          levenshtein('kitten', 'sitting') || levenshtein('😀', 'a') || hamming('ab', 'a') => '31-1'
          dlevenshtein('ca', 'abc') || osa_distance('ca', 'abc') => '23'
          round(jaro_winkler('MARTHA', 'MARHTA'), 3) => 0.961
          fuzzy_soundex('Tymczak') || translit('Привет, café 😀') => 'T522Privet, cafe ?'
          (SELECT var_pop(value) || ' ' || variance(value) FROM generate_series(1, 5)) => '2.0 2.5'
          (SELECT stddev(value) FROM generate_series(1, 0)) => 0.0
          (SELECT percentile_25(value) || ' ' || stats_perc(value, 100) FROM stats_seq(1, 3)) => '1.5 3.0'
          (SELECT group_concat(value) FROM generate_series(5, 1, -2)) => '5,3,1'
          (SELECT count(*) FROM generate_series(1, NULL)) => 0
          (SELECT count(*) FROM generate_series(-9223372036854775808, 9223372036854775807, 4611686018427387904)) => 4
          (SELECT count(*) FROM generate_series(1, 3) a, generate_series(1, a.value)) => 6
          """)
  void gives(String expression, String value) {
    assertThat(connect().query("SELECT quote(" + expression + ")")).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          'a' REGEXP '(a' => regexp(): missing closing )
          'a' REGEXP '((a{1000}){1000}){1000}' => with its repetitions written out
          'a' REGEXP repeat('a', 1025) => 1024 characters
          regexp_replace('a', 'a', '$1') => no group 1
          regexp_replace(repeat('a', 9000), 'a', repeat('b', 9000)) => SQLITE_TOOBIG
          repeat('ab', 9e18) => SQLITE_TOOBIG
          lpad('', 1e9) => SQLITE_TOOBIG
          text_left('a', 'x') => text_left(): argument 2 must be an integer
          decode('zz', 'hex') => not in that encoding
          levenshtein(repeat('a', 3000), repeat('b', 3000)) => would take too long
          text_contains(repeat('a', 4000000), repeat('b', 4000)) => would take too long
          stats_median('x') => must be a finite number
          (SELECT 1 FROM generate_series WHERE start = 1 AND step = 2) => a step needs a stop
          """)
  void refuses(String expression, String reason) {
    assertThat(connect().error("SELECT " + expression)).contains(reason);
  }

  @Test
  void eachRowGetsAUuidOfItsOwn() {
    Client client = connect("CREATE TABLE t (a DEFAULT (uuid4()), b DEFAULT (uuid7()), n)");
    client.run("INSERT INTO t (n) SELECT value FROM generate_series(1, 50)");

    assertThat(client.query("SELECT count(DISTINCT a) + count(DISTINCT b) FROM t"))
        .isEqualTo("100");
    assertThat(UUID.fromString(client.query("SELECT min(a) FROM t")).version()).isEqualTo(4);
    assertThat(Long.parseLong(client.query("SELECT uuid7_timestamp_ms(min(b)) FROM t")))
        .isBetween(System.currentTimeMillis() - 60_000, System.currentTimeMillis());
    assertThat(client.error("CREATE INDEX i ON t (uuid4())")).contains("non-deterministic");
  }

  @Test
  void aLongMatchEndsWithItsRequestsTime() {
    Client client = connect("CREATE TABLE t AS SELECT repeat('a', 8000000) AS x");
    nanosPerClockReading = REQUEST_NANOS / 2000;

    assertThat(client.error("SELECT x REGEXP '(a?){900}b' FROM t")).startsWith("SQLITE_INTERRUPT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "btrim(x)",
        "encode(x, 'url')",
        "repeat('é', 2000000)",
        "dlevenshtein(substr(x, 1, 2040), substr(x, 1, 2040))"
      })
  void aCallsHeapCountsAsItsStreamsMemoryWhileItLasts(String call) {
    setLimit("queryMemoryBytes", 12 << 20);
    Client client = connect("CREATE TABLE t AS SELECT hex(zeroblob(1000000)) AS x");

    assertThat(client.error("SELECT length(%s) FROM t".formatted(call))).startsWith("SQLITE_NOMEM");
    assertThat(
            client.query(
                "SELECT count(btrim(substr(x, value, 300000))) FROM t, generate_series(1, 20)"))
        .isEqualTo("20");
  }

  @Test
  void aPercentilesValuesAreReleasedWithAStatementThatFails() {
    assertThat(
            connect()
                .error(
                    "SELECT stats_median(iif(value < 99999, value, 'x')) FROM generate_series(1)"))
        .contains("finite number");
  }

  @Test
  void aNewConnectionHasWhatOnlyTheSchemaMentions() {
    connect(
        """
        CREATE TABLE t (x CHECK (x REGEXP '^a'), y AS ("Reverse"(x)));
        CREATE INDEX i ON t (md5(x));
        CREATE VIEW v AS SELECT text_upper(y) FROM t
        """);
    Client client = connect();

    client.run("INSERT INTO t VALUES ('ab')", "VACUUM", "ALTER TABLE t RENAME TO u");
    assertThat(client.query("SELECT * FROM v")).isEqualTo("BA");
    assertThat(client.error("INSERT INTO u VALUES ('b')")).contains("CHECK");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void soHasATransactionThatMeetsAnotherStreamsSchema() {
    Client writer = connect("CREATE TABLE t (x)");
    Client late = connect();
    late.run("CREATE TEMP TABLE own (x)", "BEGIN", "INSERT INTO own VALUES (1)");
    writer.run("CREATE INDEX i ON t (sha1(x))");

    late.run("INSERT INTO t VALUES (1)", "COMMIT");
    assertThat(writer.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void theListOfFunctionsHasThoseThatNothingHasMentioned() {
    assertThat(connect().query("SELECT count(*) FROM pragma_function_list WHERE name = 'md' || 5"))
        .isEqualTo("1");
  }
}
