package dev.flotilla.sql;

import static dev.flotilla.sql.Requests.stmt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.pipeline.Push;
import dev.flotilla.sql.pipeline.PushCodes;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.Value;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Batches as {@code @tursodatabase/sync} 0.7 writes them. */
final class PushTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE parent (id INTEGER PRIMARY KEY, name UNIQUE, edits DEFAULT 0);
      CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE, name);
      CREATE TABLE log (id);
      INSERT INTO parent (id, name) VALUES (1, 'a');
      INSERT INTO child VALUES (1, 'a');
      """;
  private static final String LOGS =
      "CREATE TRIGGER logs AFTER INSERT ON parent BEGIN INSERT INTO log VALUES (new.id); END";

  @Test
  void aRowThatFailsTakesTheOthersWithIt() {
    connect(SCHEMA);
    assertRefused("UNIQUE", addParent(2, "b"), addParent(3, "a"));
    assertRefused("TOOBIG", addParent(2, new byte[limits.valueBytes() + 1]), deleteParent(1));
  }

  @Test
  void aNewColumnMayFailOnlyForBeingThere() {
    Client reader = connect(SCHEMA);
    assertRefused("UNIQUE", stmt("ALTER TABLE log ADD COLUMN x UNIQUE"), addParent(2, "b"));
    assertApplied(
        stmt("SELECT log.x FROM log"), stmt("ALTER TABLE log ADD COLUMN id"), addParent(2, "b"));
    assertThat(reader.query("SELECT count(*) FROM parent")).isEqualTo("2");
  }

  @Test
  void aChildMayComeBeforeItsParentButNotWithoutIt() {
    connect(SCHEMA);
    Stmt.Builder child = stmt("INSERT INTO \"child\"(\"parent\") VALUES (?)", 2);
    assertRefused("FOREIGN KEY", child);
    assertApplied(child, addParent(2, "b"));
  }

  @Test
  void aTriggersRowIsWrittenOnce() {
    Client reader = connect(SCHEMA + LOGS);
    Stmt.Builder logged = stmt("INSERT INTO \"log\"(\"id\") VALUES (?)", 2);
    assertRefused("the trigger logs", logged, addParent(2, "b"));
    assertRefused("the trigger logs", addParent(2, "b"), logged);
    assertApplied(addParent(2, "b"));
    assertThat(reader.query("SELECT id FROM log")).isEqualTo("2");
  }

  @Test
  void aTriggerCountsOnceAndMayCopyTwice() {
    Client reader =
        connect(
            SCHEMA
                + """
                CREATE TRIGGER counts AFTER UPDATE OF name ON parent BEGIN
                  UPDATE parent SET edits = old.edits + 1; UPDATE child SET name = new.name;
                END
                """);
    Stmt.Builder rename = stmt("UPDATE \"parent\" SET \"name\" = ? WHERE \"id\" = ?", "z", 1);
    assertRefused(
        "parent.edits", stmt("UPDATE \"parent\" SET \"edits\" = ? WHERE \"id\" = ?", 1, 1), rename);
    assertApplied(stmt("UPDATE \"child\" SET \"name\" = ? WHERE \"parent\" = ?", "z", 1), rename);
    assertThat(reader.query("SELECT edits, child.name FROM parent, child")).isEqualTo("1|z");
  }

  @Test
  void aReplacedOrDroppedParentTakesNoChildWithItButADeletedOneDoes() {
    Client reader = connect(SCHEMA);
    assertRefused("ON DELETE", deleteParent(1), addParent(1, "b"));
    assertRefused("ON DELETE", stmt("DROP table parent"));
    assertApplied(deleteParent(1), addParent(2, "b"), deleteParent(2), addParent(2, "c"));
    assertThat(reader.query("SELECT count(*) FROM child")).isEqualTo("0");
  }

  @Test
  void norDoesOneThatComesBackLaterOrUnderAnotherId() {
    connect(SCHEMA);
    assertRefused("ON DELETE", deleteParent(1), addParent(2, "b"), addParent(1, "a"));
    connect(
        "CREATE TABLE fans (name REFERENCES parent (name) ON DELETE CASCADE); INSERT INTO fans"
            + " VALUES ('a')");
    connect("DROP TABLE child; UPDATE parent SET edits = 1");
    assertRefused("ON DELETE action of fans", deleteParent(1), addParent(2, "a"));
  }

  @Test
  void butOneThatIsReplacedByAnotherDoes() {
    Client reader = connect(SCHEMA + "UPDATE parent SET edits = 1");
    assertApplied(deleteParent(1), addParent(2, "a"));
    assertThat(reader.query("SELECT count(*) FROM child")).isEqualTo("0");
  }

  @Test
  void aReplaceFiresNoDeleteTriggerWhicheverIndexItMet() {
    Client reader =
        connect(
            """
            CREATE TABLE t (id TEXT COLLATE NOCASE PRIMARY KEY, mail, n UNIQUE);
            CREATE UNIQUE INDEX mails ON t (trim(mail) DESC) WHERE mail != '';
            CREATE TABLE log (id);
            CREATE TRIGGER logs AFTER DELETE ON t BEGIN INSERT INTO log VALUES (old.id); END;
            INSERT INTO t VALUES ('a', 'x', 1), ('b', '', NULL)
            """);
    String delete = "DELETE FROM t WHERE id = ?";
    String insert = "INSERT INTO t(id, mail, n) VALUES (?,?,? + 0.0)";
    assertRefused("the trigger logs", stmt(delete, "a"), stmt(insert, "A", "y", 2));
    assertRefused("the trigger logs", stmt(delete, "a"), stmt(insert, "c", " x", 2));
    assertRefused("the trigger logs", stmt(delete, "a"), stmt(insert, "c", "y", 1));
    assertApplied(stmt(delete, "a"), stmt(insert, "c", "X", 2));
    assertApplied(stmt(delete, "b"), stmt("INSERT INTO t(id, mail) VALUES (?,?)", "d", ""));
    assertThat(reader.query("SELECT group_concat(id) FROM log")).isEqualTo("a,b");
  }

  @Test
  void aParentThatGetsAnotherKeyLosesNoChild() {
    connect(
        """
        CREATE TABLE parent (id INTEGER PRIMARY KEY, name);
        CREATE TABLE child (id INTEGER PRIMARY KEY, parent REFERENCES parent ON DELETE CASCADE);
        INSERT INTO parent VALUES (1, 'a'); INSERT INTO child VALUES (7, 1)
        """);
    Stmt.Builder follow = stmt("UPDATE child SET parent = ? WHERE id = ?", 2, 7);
    assertRefused("ON DELETE", deleteParent(1), upsertParent(2, "a"));
    assertRefused("may have taken", deleteParent(1), upsertParent(2, "b"), follow);
    assertApplied(follow, deleteParent(1), upsertParent(2, "a"));
  }

  @Test
  void aKeyThatCannotFindItsRowIsRefused() {
    connect(
        "CREATE TABLE t (a, b, v, PRIMARY KEY (a, b)); CREATE TABLE d (id INTEGER PRIMARY KEY"
            + " DESC)");
    Value.Builder none = Value.newBuilder().setNull(Requests.NOTHING);
    assertRefused("NULL", stmt("UPDATE t SET v = ? WHERE a = ? AND b = ?", 1, 1).addArgs(none));
    assertRefused("NULL", stmt("DELETE FROM t WHERE a = ? AND b = ?", 1).addArgs(none));
    assertRefused("its own rowid", stmt("DELETE FROM d WHERE id = ?", 1));
  }

  @Test
  void aChangeDoesNotSlipByAColumnThatThePushThenDrops() {
    connect("CREATE TABLE t (a, b, c, d, id INTEGER PRIMARY KEY)");
    Stmt.Builder drop = stmt("ALTER TABLE t DROP COLUMN b");
    assertRefused("another column", stmt("UPDATE t SET d = ? WHERE id = ?", 1, 1), drop);
    assertApplied(
        stmt("UPDATE t SET a = ? WHERE id = ?", 1, 1),
        drop,
        stmt("UPDATE t SET d = ? WHERE id = ?", 1, 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | UPDATE n SET b = a, a = new.id
          true  | UPDATE n SET b = a; UPDATE n SET a = new.id
          true  | UPDATE log SET id = (SELECT max(a) FROM n); UPDATE n SET a = new.id
          true  | UPDATE n SET a = new.id WHERE id = (SELECT min(id) FROM n WHERE a = 0)
          true  | UPDATE n SET a = m.a + 1 FROM n AS m WHERE m.id = n.id
          true  | UPDATE n SET a = (SELECT max(z) + 1 FROM outer_view)
          true  | UPDATE child SET name = (SELECT max(a) FROM n); END; CREATE TRIGGER "t 2" AFTER UPDATE ON child BEGIN UPDATE n SET a = new.name + 1
          true  | DELETE FROM n WHERE id = (SELECT min(id) FROM n)
          true  | UPDATE n SET a = 5; END; CREATE TRIGGER u AFTER INSERT ON parent BEGIN UPDATE n SET b = a
          false | UPDATE n SET a = new.id; UPDATE n SET b = a
          false | UPDATE n SET a = 0; UPDATE n SET a = new.id WHERE a = 0
          false | DELETE FROM n WHERE id IN (SELECT id FROM parent)
          """)
  void aTriggerIsNotRunAgainOnWhatItHasWritten(boolean differs, String body) {
    connect(
        SCHEMA
            + """
            CREATE TABLE n (id INTEGER PRIMARY KEY, a, b);
            INSERT INTO n VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0);
            CREATE VIEW inner_view AS SELECT a AS z FROM n;
            CREATE VIEW outer_view AS SELECT z FROM inner_view;
            CREATE TRIGGER t AFTER INSERT ON parent BEGIN %s; END
            """
                .formatted(body));
    Stmt.Builder[] changes = {
      stmt("UPDATE n SET a = ? WHERE id = ?", 2, 1),
      stmt("DELETE FROM n WHERE id = ?", 3),
      addParent(2, "b")
    };
    if (differs) {
      assertRefused("the trigger t ", changes);
    } else {
      assertApplied(changes);
    }
  }

  @Test
  void rowsWithNoColumnsMayBeLeftOutOnlyIfTheirTableIsDropped() {
    connect(SCHEMA);
    Stmt.Builder create = stmt("CREATE TABLE IF NOT EXISTS next (id)");
    Stmt.Builder fill = stmt("INSERT INTO \"next\"() VALUES (?)", 1);
    assertRefused("renamed", create, fill, stmt("DROP table log"));
    assertApplied(create, fill, stmt("DROP table next"));
  }

  @Test
  void soMayOtherChangesOfATableThatTheReplicaNoLongerHas() {
    connect("CREATE TABLE t (id TEXT PRIMARY KEY); INSERT INTO t VALUES ('a')");
    Stmt.Builder delete = stmt("DELETE FROM \"t\" WHERE rowid = ?", 1);
    Stmt.Builder update = stmt("UPDATE \"t\" SET  WHERE rowid = ?", 5, 1);
    assertRefused("renamed", delete);
    assertRefused("renamed", update);
    assertApplied(update, delete, stmt("DROP table t"));
  }

  @Test
  void whatIsGoneMayBeDroppedAgain() {
    connect(SCHEMA);
    assertApplied(
        stmt("DROP index i"),
        stmt("DROP table t"),
        stmt("ALTER TABLE parent DROP COLUMN x"),
        addParent(2, "b"));
  }

  @Test
  void aTriggerThatCannotFireOrThatReadsAnotherTableDoublesNothing() {
    connect(
        SCHEMA
            + """
            CREATE TRIGGER copies AFTER UPDATE ON parent BEGIN
              UPDATE child SET name = (SELECT max(parent.name) FROM parent);
            END;
            CREATE TRIGGER counts AFTER DELETE ON parent BEGIN UPDATE parent SET edits = edits - 1; END
            """);
    assertApplied(
        stmt("UPDATE child SET name = ? WHERE parent = ?", "a", 1),
        stmt("UPDATE parent SET edits = ? WHERE id = ?", 5, 1));
  }

  @Test
  void aParentMayBeDroppedWithItsChildren() {
    connect(SCHEMA);
    assertApplied(stmt("DROP table parent"), stmt("DROP table child"));
  }

  @Test
  void aChangeOfAKeyIsNotDroppedInSilence() {
    connect(SCHEMA);
    String setKey = "UPDATE \"parent\" SET \"id\" = ? WHERE \"id\" = ?";
    assertRefused("new primary key", stmt(setKey, 2, 2));
    assertRefused("new primary key", stmt(setKey, 2, 2), deleteParent(2));
    assertApplied(stmt("UPDATE parent SET id = ?, name = ? WHERE id = ?", 1, "b", 1));
  }

  @Test
  void aRowidMayBeSetToItself() {
    connect(SCHEMA);
    assertApplied(stmt("UPDATE \"parent\" SET \"id\" = ? WHERE \"id\" = ?", 1, 1), guardedMark(1));
  }

  @Test
  void butNotInATableThatCameAfterTheGuards() {
    connect(SCHEMA);
    Stmt.Builder create = stmt("CREATE TABLE t AS SELECT 1 AS id");
    Stmt.Builder setKey = stmt("UPDATE t SET id = ? WHERE id = ?", 1, 1);
    assertRefused("new primary key", create, setKey, guardedMark(2));
    assertApplied(create, guardedMark(1));
    assertRefused("new primary key", setKey, guardedMark(2));
  }

  @Test
  void aKeyThatChangesToAnotherRowsIsRefused() {
    connect(
        """
        CREATE TABLE names (k TEXT COLLATE NOCASE PRIMARY KEY);
        INSERT INTO names VALUES ('ann'), ('cy');
        CREATE TABLE links (a, b, PRIMARY KEY (a, b)); INSERT INTO links VALUES (1, 2), (1, 4)
        """);
    String cause = "new primary key";
    assertRefused(cause, stmt("UPDATE names SET k = ? WHERE k = ?", "cy", "cy"));
    assertRefused(cause, stmt("UPDATE names SET k = ? WHERE k = ?", "Cy", "Cy"));
    assertRefused(cause, stmt("UPDATE links SET b = ? WHERE a = ? AND b = ?", 4, 1, 4));
    assertRefused(cause, stmt("UPDATE links SET a = ?, b = ? WHERE a = ? AND b = ?", 1, 4, 1, 4));
  }

  @Test
  void aKeyMayBeSpelledAnewOrSavedWithItsWholeRow() {
    connect(
        """
        CREATE TABLE names (k TEXT COLLATE NOCASE PRIMARY KEY); INSERT INTO names VALUES ('ann');
        CREATE TABLE links (a, b, PRIMARY KEY (a, b)); INSERT INTO links VALUES (1, 2)
        """);
    Stmt.Builder respell = stmt("UPDATE names SET k = ? WHERE k = ?", "Ann", "Ann");
    assertApplied(respell, guardedMark(1));
    assertRefused("new primary key", respell);
    assertApplied(
        stmt("UPDATE links SET a = ?, b = ? WHERE a = ? AND b = ?", 1, 2, 1, 2), guardedMark(2));
    assertRefused("new primary key", stmt("UPDATE links SET b = ? WHERE a = ? AND b = ?", 2, 1, 2));
  }

  @Test
  void aRowidOfTheReplicasNeverHitsAnothersRow() {
    connect(SCHEMA + "CREATE TABLE days (id INT PRIMARY KEY); INSERT INTO days VALUES (1)");
    String upsert =
        "(\"id\") VALUES (?) ON CONFLICT(\"id\") DO UPDATE SET \"id\" = excluded.\"id\"";
    assertRefused("no primary key", stmt("DELETE FROM \"child\" WHERE rowid = ?", 1));
    assertRefused("would overwrite", upsertParent(1, "b"));
    assertRefused("would overwrite", stmt("INSERT INTO \"parent\"" + upsert, 1));
    assertRefused("would overwrite", upsertParent(1, "a"));
    assertApplied(upsertParent(3, "c"), upsertParent(3, "d"));
    assertApplied(
        stmt("INSERT INTO \"parent\"" + upsert, 2), stmt("INSERT INTO \"days\"" + upsert, 1));
  }

  @Test
  void aColumnNamedRowidMayBeTheKey() {
    connect("CREATE TABLE t (rowid INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 1)");
    assertApplied(stmt("UPDATE \"t\" SET \"v\" = ? WHERE \"rowid\" = ?", 2, 1));
  }

  @Test
  void aRowThatFailsMayBeDeletedOrWrittenAgain() {
    Client reader = connect(SCHEMA);
    assertRefused("UNIQUE", upsertParent(2, "a"), deleteParent(3));
    assertRefused(
        "UNIQUE", upsertParent(2, "a"), stmt("UPDATE parent SET name = ? WHERE id = ?", "b", 2));
    assertApplied(
        upsertParent(2, "a"),
        upsertParent(3, new byte[limits.valueBytes() + 1]),
        deleteParent(2),
        upsertParent(3, "c"));
    assertThat(reader.query("SELECT group_concat(id || name) FROM parent")).isEqualTo("1a,3c");
    assertRefused("would overwrite", upsertParent(3, "a"), deleteParent(3));
  }

  @Test
  void aTriggerMayTidyAValueThatThePushGives() {
    Client reader =
        connect(
            SCHEMA
                + """
                CREATE TRIGGER tidy AFTER INSERT ON parent BEGIN
                  UPDATE parent SET name = lower(NEW.name) WHERE id = NEW.id;
                END;
                CREATE TRIGGER counts AFTER UPDATE ON child BEGIN UPDATE child SET name = NEW.name + 1; END
                """);
    assertApplied(stmt("UPDATE parent SET name = ? WHERE id = ?", "b", 2), addParent(2, "B"));
    assertThat(reader.query("SELECT name FROM parent WHERE id = 2")).isEqualTo("b");
    assertRefused(
        "child.name",
        stmt("UPDATE child SET name = ? WHERE parent = ?", 1, 1),
        stmt("UPDATE child SET parent = ? WHERE name = ?", 1, 2));
  }

  @Test
  void whatAnEarlierTryHasAppliedIsNotAppliedAgain() {
    Client reader = connect(SCHEMA);
    Stmt.Builder row = stmt("INSERT INTO \"log\"(\"id\") VALUES (?)", 1);
    assertApplied(row, mark(0, 1));
    assertThat(connect().send(push(row, mark(0, 1))).hasOk()).isTrue();
    assertRefused("push again", row, row, mark(0, 2));
    assertApplied(row, mark(0, 2));
    assertApplied(row, mark(1, 1));
    assertThat(reader.query("SELECT count(*) FROM log")).isEqualTo("3");
  }

  @Test
  void aReplicaThatNeverPullsLeavesFewRows() {
    Client reader = connect(SCHEMA);
    for (int number = 1; number <= 150; number++) {
      assertApplied(stmt("INSERT INTO log VALUES (?)", number), guardedMark(number));
    }
    assertThat(reader.query("SELECT count(*) FROM " + Push.MARKS)).isEqualTo("101");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void whereNothingMayGrowAPushMayDeleteOrFreePages(boolean isDiskFull) {
    Client reader = connect(SCHEMA + "INSERT INTO parent (id, name) VALUES (9, zeroblob(90000))");
    database.overLimit = !isDiskFull;
    database.takesOnlyDeletes = isDiskFull;
    assertApplied(deleteParent(1), mark(0, 1));
    assertRefused("BLOCKED", addParent(2, "b"), mark(0, 2));
    assertApplied(addParent(2, "b"), deleteParent(2), deleteParent(9), mark(0, 4));
    assertThat(reader.query("SELECT count(*) FROM parent")).isEqualTo("0");
  }

  @Test
  void itWaitsForTheLockAndEndsItsStream() {
    Client holder = connect(SCHEMA);
    holder.run("BEGIN IMMEDIATE");
    Run run = connect().start(push(addParent(2, "b")));
    assertThat(run.advance()).isFalse();
    holder.run("COMMIT");
    assertThat(run.advance()).isTrue();
    assertThat(run.closedStream()).isTrue();
    assertThat(holder.query("SELECT count(*) FROM parent")).isEqualTo("2");
  }

  private void assertRefused(String cause, Stmt.Builder... changes) {
    database.commits.clear();
    assertThat(connect().error(push(changes))).contains(cause, "nothing was kept");
    assertThat(database.commits).isEmpty();
  }

  private void assertApplied(Stmt.Builder... changes) {
    database.commits.clear();
    assertThat(connect().send(push(changes)).getError().getMessage()).isEmpty();
    assertThat(database.commits).hasSize(1);
  }

  private static Stmt.Builder addParent(int id, Object name) {
    return stmt("INSERT INTO \"parent\"(\"id\", \"name\") VALUES (?,?)", id, name);
  }

  private static Stmt.Builder upsertParent(int id, Object name) {
    Stmt.Builder insert = addParent(id, name);
    return insert.setSql(
        insert.getSql() + " ON CONFLICT(id) DO UPDATE SET id = excluded.id, name = excluded.name");
  }

  private static Stmt.Builder guardedMark(int lastChange) {
    return mark(0, ((long) PushCodes.databaseTag("") << PushCodes.CHANGE_BITS) + lastChange);
  }

  private static Stmt.Builder mark(int pulls, long lastChange) {
    return stmt(
        "INSERT INTO "
            + Push.MARKS
            + "(client_id, pull_gen, change_id) VALUES (?, ?, ?) ON CONFLICT(client_id) DO UPDATE"
            + " SET pull_gen=excluded.pull_gen, change_id=excluded.change_id",
        "replica",
        pulls,
        lastChange);
  }

  private static Stmt.Builder deleteParent(int id) {
    return stmt("DELETE FROM \"parent\" WHERE \"id\" = ?", id);
  }

  private static StreamRequest push(Stmt.Builder... changes) {
    Condition.Builder isOpen =
        Condition.newBuilder().setNot(Condition.newBuilder().setIsAutocommit(Requests.NOTHING));
    List<Step> steps = new ArrayList<>();
    steps.add(Requests.step("BEGIN IMMEDIATE"));
    steps.add(Requests.step(isOpen, Push.CREATE_MARKS));
    for (Stmt.Builder change : changes) {
      steps.add(Step.newBuilder().setCondition(isOpen).setStmt(change).build());
    }
    steps.add(Requests.step(isOpen, "COMMIT"));
    return Requests.batch(steps.toArray(Step[]::new));
  }
}
