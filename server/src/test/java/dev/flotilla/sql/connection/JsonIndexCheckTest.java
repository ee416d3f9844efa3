package dev.flotilla.sql.connection;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sql.SessionFixture;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonIndexCheckTest extends SessionFixture {
  private static final String INSERT = "INSERT INTO t (n, j) VALUES (1, json('[1]'))";
  private static final String SCHEMA =
      """
      CREATE TABLE t (n INTEGER PRIMARY KEY, twice AS (2 * n), j, other);
      CREATE INDEX i ON t (json_array(j));
      CREATE TABLE inbox (x);
      CREATE TRIGGER pass AFTER INSERT ON inbox BEGIN INSERT INTO t (j) VALUES (new.x); END;
      INSERT INTO t VALUES (7, '[7]', NULL);
      """;
  private static final String DEFAULTS =
      "CREATE TABLE t (a DEFAULT (json_array())); CREATE INDEX i ON t (json_array(a));";
  private static final String PAIRS =
      """
      CREATE TABLE doc (id PRIMARY KEY, body);
      CREATE TABLE t (a REFERENCES doc ON UPDATE CASCADE, b);
      CREATE UNIQUE INDEX i ON t (json_array(a, b));
      INSERT INTO doc (id) VALUES (1), (2), (3);
      INSERT INTO t VALUES (3, 3);
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT,
        "INSERT INTO t (j) VALUES ('a'), (CASE WHEN random() THEN json_array(1) ELSE 'b' END)",
        "INSERT INTO t (j) SELECT value FROM json_each('[[1]]')",
        "INSERT INTO t (j) SELECT json_group_array(1)",
        "INSERT INTO t (n) VALUES (7) ON CONFLICT DO UPDATE SET j = '[[1]]' -> 0",
        "INSERT INTO t (j) VALUES (max('', json_array()))",
        "INSERT INTO t (j) VALUES (iif(random(), json_array(), CAST(json(random()) AS INTEGER)))",
        "INSERT INTO t (j) VALUES (CAST(json_array() AS TEXT))",
        "INSERT INTO t (j) VALUES (CAST(jsonb_array(1) AS TEXT))",
        "INSERT INTO inbox VALUES (json('[1]'))",
        "UPDATE t SET j = (SELECT json('[1]') UNION ALL SELECT other)",
        "INSERT INTO t (j) SELECT max(json('[1]'))",
        "UPDATE t SET j = json_set(j, '$[0]', 8)"
      })
  void aWriteThatTheIndexWouldMissIsRefused(String write) {
    Client client = connect(SCHEMA);

    assertThat(client.error(write)).contains("t.j as JSON", "index i ");
    assertThat(client.error(write)).contains("json(j)");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE t (n, j, v AS (json_object('k', \"J\")) UNIQUE)",
        "TABLE t (n, j, v AS (coalesce(j, 0))); CREATE INDEX i ON t (json_quote(v))",
        "TABLE t (n, j, s AS (json(j)) STORED); CREATE INDEX i ON t (json_array(s))",
        "TABLE t (n, j); CREATE INDEX i ON t (n) WHERE length(json_set('{}', '$.a', j)) > 9",
        "TABLE t (j, n PRIMARY KEY) WITHOUT ROWID; CREATE INDEX i ON t (json_array(j))",
        "TABLE t (n, j, PRIMARY KEY (j)) WITHOUT ROWID; CREATE INDEX i ON t (json_array(j))",
        "TABLE t (n, j, PRIMARY KEY (n, n COLLATE NOCASE)) WITHOUT ROWID;"
            + " CREATE INDEX i ON t (json_array(j))",
        "TABLE t (n, j, d DEFAULT (json_array())); CREATE INDEX i ON t (json_array(d, n))",
        "TABLE t (n, j); CREATE INDEX i ON t (subtype(j))",
        "TEMP TABLE t (n, j); CREATE INDEX i ON t (json_array(j))",
        "TABLE t (n, j); BEGIN; CREATE INDEX i ON t (json_array(j))"
      })
  void soItIsForEachKindOfIndex(String schema) {
    assertThat(connect("CREATE " + schema).error(INSERT)).contains("as JSON");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "json_array(json(j))",
        "json_array(j ->> 0, n)",
        "json_array(j || '')",
        "json_set(j, '$[0]', n)",
        "json_object('j', n)",
        "s"
      })
  void anIndexThatReadsItTheSameLaterRefusesNothing(String term) {
    Client client =
        connect(
            "CREATE TABLE t (n, j, s AS (json_array(j)) STORED); CREATE INDEX i ON t (%s)"
                .formatted(term));

    client.run(INSERT);

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET b = new.a WHERE rowid = new.rowid; END;
        INSERT INTO t VALUES (1, 2)
        """,
        """
        CREATE TRIGGER g AFTER INSERT ON t BEGIN
          UPDATE doc SET body = 1; UPDATE doc SET body = 2;
        END;
        CREATE TRIGGER h AFTER UPDATE ON doc BEGIN UPDATE t SET b = new.body; END;
        INSERT INTO t VALUES (1, 2)
        """,
        """
        CREATE INDEX nested ON t (json_array(json(a), json(b)));
        INSERT INTO t VALUES (3, 3) ON CONFLICT DO UPDATE SET b = max(b, excluded.a)
        """,
        "INSERT INTO t SELECT value, 1 FROM generate_series(1, 3)",
        "CREATE VIRTUAL TABLE f USING fts5 (x, y); INSERT INTO t SELECT x, y FROM f",
        "INSERT INTO t SELECT 1, key FROM json_each('[[1]]')",
        """
        CREATE TRIGGER g AFTER INSERT ON doc BEGIN INSERT INTO t VALUES (new.id, 1); END;
        INSERT INTO doc VALUES (4, json('{}'))
        """,
        """
        CREATE TABLE w (id PRIMARY KEY, meta, n, m);
        CREATE INDEX u ON w (json_array(n));
        INSERT INTO w VALUES (1, json('1'), 2, 3) ON CONFLICT DO UPDATE
          SET n = max(n, excluded.n), meta = json_patch(meta, json(excluded.meta))
        """,
        """
        CREATE TABLE subtype (id PRIMARY KEY, up REFERENCES subtype (id), j);
        CREATE INDEX u ON subtype (json_array(j));
        INSERT INTO subtype (j) VALUES (jsonb_array(1))
        """,
        "UPDATE doc SET id = id + 10, body = json('1')",
        "INSERT INTO t VALUES (CAST(json_extract('[1]', '$[0]') AS INTEGER), 2)",
        "INSERT INTO t SELECT id, CAST(json_extract(body, '$.a') AS REAL) FROM doc",
        """
        CREATE TABLE w (meta, a, id PRIMARY KEY) WITHOUT ROWID;
        CREATE INDEX u ON w (json_array(a, id));
        INSERT INTO w VALUES (json('{}'), 1, 2)
        """,
        """
        CREATE TABLE w (meta, a, b, PRIMARY KEY ("B" COLLATE NOCASE DESC, a)) WITHOUT ROWID;
        CREATE INDEX u ON w (json_array(a, b));
        INSERT INTO w VALUES (json('{}'), 1, 2);
        UPDATE w SET meta = json('[]')
        """
      })
  void aWriteThatBringsNoJsonToTheIndexRuns(String script) {
    int last = script.lastIndexOf(';') + 1;
    connect(PAIRS + script.substring(0, last));
    Client client = connect();

    client.run(script.substring(last));

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void jsonIsFollowedIntoATriggerThatIsCalledTwice() {
    Client client =
        connect(
            SCHEMA
                + """
                CREATE TABLE front (a, b);
                CREATE TRIGGER twice AFTER INSERT ON front BEGIN
                  INSERT INTO inbox VALUES (new.a); INSERT INTO inbox VALUES (new.b);
                END;
                """);

    assertThat(client.error("INSERT INTO front VALUES (1, json('[1]'))")).contains("t.j as JSON");
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonb_array(1)", "jsonb_object()", "fts5_insttoken('a')"})
  void anotherSubtypeIsRefusedOnlyUnderAnIndexThatShowsIt(String value) {
    Client client = connect(SCHEMA + "CREATE TABLE s (j); CREATE INDEX kinds ON s (subtype(j))");

    assertThat(client.error("INSERT INTO s VALUES (%s)".formatted(value))).contains("index kinds");
    client.run("INSERT INTO t (j) VALUES (%s)".formatted(value));
    client.run("INSERT INTO s VALUES (unhex(hex(%s)))".formatted(value));

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void jsonFromADefaultIsRefused() {
    connect(DEFAULTS);

    assertThat(connect().error("INSERT INTO t DEFAULT VALUES")).contains("t.a as JSON");
  }

  @Test
  void soItIsInTheStreamThatMadeTheIndex() {
    assertThat(connect(DEFAULTS).error("INSERT INTO t DEFAULT VALUES")).contains("t.a as JSON");
  }

  @Test
  void jsonFromTheThirdArgumentOfMaxStaysInTheIndex() {
    Client client = connect(PAIRS);

    assertThat(client.error("INSERT INTO t VALUES (1, max('', '', json_array()))"))
        .contains("t.b as JSON");
    client.run("INSERT INTO t VALUES (1, max('', '', json_array()) || '')");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void aVirtualColumnsJsonThatPassesThroughNullifStaysInTheIndex() {
    Client client = connect(PAIRS + "CREATE TABLE s (x, v AS (json(x)))");
    client.run("INSERT INTO s VALUES ('[]')");

    assertThat(client.error("INSERT INTO t SELECT 1, nullif(v, '') FROM s")).contains("t.b as");
    client.run("INSERT INTO t SELECT 1, nullif(v, '') || '' FROM s");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void manyTriggersTimesManyJsonValuesTakeLittleMemory() {
    String triggers =
        IntStream.range(0, 1_000)
            .mapToObj("CREATE TRIGGER g%d AFTER INSERT ON doc BEGIN SELECT 1; END;"::formatted)
            .collect(joining());
    String cases =
        IntStream.range(0, 4_000).mapToObj("WHEN json(%d) THEN 1 "::formatted).collect(joining());
    Client client = connect(PAIRS + "BEGIN;" + triggers + "COMMIT");
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    client.execute("INSERT INTO doc VALUES (9, CASE ? " + cases + "END)", 1L);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100L << 20);
  }

  @Test
  @ExpectedToFail("as JSON")
  void aNumberFromJsonExtractCanBeWritten() {
    Client client = connect(PAIRS);

    client.run("INSERT INTO t VALUES (1, json_extract('[1]', '$[0]'))");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void plainTextAndOtherColumnsCanBeWritten() {
    Client client = connect(SCHEMA);

    client.run(
        "INSERT INTO t (j, other) VALUES (json('[1]') || '', json('[1]'))",
        "UPDATE t SET other = json_array(j), j = json_set(j, '$[0]', 8) || ''");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (id TEXT PRIMARY KEY, tags, j AS (json_array(tags)) CHECK (length(j) <"
            + " 99))",
        "CREATE TABLE t (id, tags, t AS (json_array(tags))); CREATE INDEX i ON t (id)",
        "CREATE TABLE t (id, tags, i AS (json_array(tags))); CREATE INDEX i ON t (id)"
      })
  void aVirtualColumnThatNoIndexHasMayEmbedJson(String schema) {
    Client client = connect(schema);

    client.run("INSERT INTO t (id, tags) VALUES ('a', json_array(1))");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }
}
