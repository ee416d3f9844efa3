package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.Requests.stmt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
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

  @BeforeEach
  void acceptPushes() {
    database.acceptsPushes = true;
  }

  @Test
  void withoutTheSettingAPushAndItsQuestionAreRefused() {
    connect(SCHEMA);
    database.acceptsPushes = false;
    database.commits.clear();
    StreamRequest question =
        Requests.batch(Step.newBuilder().setStmt(stmt(Push.SELECT_RECEIPT, "replica")).build());
    for (StreamRequest request :
        List.of(question, push(), push(addParent(2, "b"), receipt(0, 1)))) {
      assertThat(connect().error(request))
          .contains("BLOCKED", "accept_pushes")
          .doesNotContain("no such table");
    }
    assertThat(database.commits).isEmpty();
  }

  @Test
  void foreignKeysAreNeitherCheckedNorActedOn() {
    Client reader = connect(SCHEMA);
    assertApplied(stmt("INSERT INTO \"child\"(\"parent\") VALUES (?)", 2));
    assertApplied(deleteParent(1), addParent(1, "b"));
    assertApplied(deleteParent(1));
    assertApplied(stmt("DROP table parent"));
    assertThat(reader.query("SELECT group_concat(parent) FROM child")).isEqualTo("1,2");
  }

  @Test
  void theyAreOnForTheNextStreamOnTheSameConnection() {
    connect(SCHEMA);
    assertApplied(addParent(2, "b"));
    assertRefused("UNIQUE", addParent(3, "b"));
    Client next = connect("DELETE FROM parent");
    assertThat(next.query("SELECT count(*) FROM child")).isEqualTo("0");
  }

  @Test
  void theServersTriggersFire() {
    Client reader = connect(SCHEMA + LOGS);
    assertApplied(addParent(2, "b"));
    assertThat(reader.query("SELECT id FROM log")).isEqualTo("2");
  }

  @Test
  void theLaterPushWins() {
    Client reader = connect(SCHEMA);
    assertApplied(upsertParent(1, "b"));
    assertThat(reader.query("SELECT name FROM parent")).isEqualTo("b");
  }

  @Test
  void theNotesOfAnEarlierReleasesGuardsAreLeftOut() {
    Client reader = connect(SCHEMA);
    Stmt.Builder note = stmt("INSERT INTO \"turso_sync_note\"(\"id\") VALUES (?)", 2);
    Stmt.Builder replaced = stmt("DELETE FROM \"turso_sync_note\" WHERE \"id\" = ?", 2);
    assertApplied(note, addParent(2, "b"), replaced, note, receipt(0, 4));
    assertThat(reader.query("SELECT count(*) FROM parent")).isEqualTo("2");
  }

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
  void aRowidDoesNotPassForAnIntegerKeyThatIsAnother() {
    connect("CREATE TABLE d (id integer PRIMARY KEY DESC); INSERT INTO d VALUES (2), (1)");
    assertRefused("not its rowid", stmt("DELETE FROM d WHERE id = ?", 1));
  }

  @Test
  void butItNamesTheRowWhereItIsTheKeyOrThereIsNone() {
    connect(
        SCHEMA + "CREATE TABLE r (rowid TEXT PRIMARY KEY); CREATE TABLE days (id INT PRIMARY KEY)");
    assertApplied(
        stmt("DELETE FROM parent WHERE rowid = ?", 1),
        stmt("DELETE FROM child WHERE rowid = ?", 1),
        stmt("DELETE FROM r WHERE \"rowid\" = ?", "a"),
        stmt("DELETE FROM days WHERE id = ?", 1));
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
  void noValueArrivesUnderTheNameOfAColumnThatADropHasMoved() {
    Client reader =
        connect(
            "CREATE TABLE t (id TEXT PRIMARY KEY, a, b, c); INSERT INTO t VALUES ('o', 1, 2, 3)");
    Stmt.Builder setC = stmt("UPDATE \"t\" SET \"c\" = ? WHERE \"id\" = ?", 7, "o");
    Stmt.Builder dropB = stmt("ALTER TABLE t DROP COLUMN \"B\"");
    assertRefused("before it dropped the column b", setC, dropB);
    assertRefused(
        "before it dropped the column b",
        stmt("INSERT INTO \"t\"(\"id\", \"a\", \"c\", \"b\") VALUES (?,?,?,?)", "k", 4, 5, 6),
        dropB,
        stmt("ALTER TABLE t ADD b"));

    assertApplied(stmt("UPDATE \"t\" SET \"a\" = ? WHERE \"id\" = ?", 8, "o"), dropB, setC);
    assertRefused("before it dropped the column b", setC, dropB);
    assertThat(reader.query("SELECT * FROM t")).isEqualTo("o|8|7");
    assertApplied(setC, dropB, stmt("DROP table t"));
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
  }

  @Test
  void butNoOtherRowMakesUpForIt() {
    Client reader =
        connect(
            "CREATE TABLE t (name UNIQUE, id TEXT PRIMARY KEY); INSERT INTO t VALUES ('a', 'x')");
    String upsert = " ON CONFLICT(id) DO UPDATE SET name = excluded.name,id = excluded.id";
    String unlisted = "INSERT INTO t VALUES (?,?)" + upsert;
    assertRefused("UNIQUE", stmt(unlisted, "a", "y"), stmt(unlisted, "b", "z"));
    String inParts =
        "INSERT INTO t VALUES (?, 'id' || ?) ON CONFLICT(id) DO UPDATE SET id = excluded.id";
    assertRefused("UNIQUE", stmt(inParts, "a", "y"), stmt(inParts, "b", "z"));
    String listed = "INSERT INTO t (name, id) VALUES (?,?)" + upsert;
    assertRefused("UNIQUE", stmt(listed, "a", null), stmt(listed, "b", null));

    assertApplied(stmt(unlisted, "a", "y"), stmt(unlisted, "b", "y"));
    assertThat(reader.query("SELECT group_concat(name || id) FROM t")).isEqualTo("ax,by");
  }

  @Test
  void whatAnEarlierTryHasAppliedIsNotAppliedAgain() {
    Client reader = connect(SCHEMA);
    Stmt.Builder row = stmt("INSERT INTO \"log\"(\"id\") VALUES (?)", 1);
    assertApplied(row, receipt(0, 1));
    assertThat(connect().send(push(row, receipt(0, 1))).hasOk()).isTrue();
    assertRefused("push again", row, row, receipt(0, 2));
    assertApplied(row, receipt(0, 2));
    assertApplied(row, receipt(1, 1));
    assertThat(reader.query("SELECT count(*) FROM log")).isEqualTo("3");
  }

  @Test
  void aReplicaThatNeverPullsLeavesOneRow() {
    Client reader = connect(SCHEMA);
    for (int number = 1; number <= 150; number++) {
      assertApplied(stmt("INSERT INTO log VALUES (?)", number), receipt(0, number));
    }
    assertThat(reader.query("SELECT count(*) FROM " + Push.RECEIPTS)).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void whereNothingMayGrowAPushMayDeleteOrFreePages(boolean isDiskFull) {
    Client reader = connect(SCHEMA + "INSERT INTO parent (id, name) VALUES (9, zeroblob(90000))");
    database.overLimit = !isDiskFull;
    database.takesOnlyDeletes = isDiskFull;
    assertApplied(deleteParent(1), receipt(0, 1));
    assertRefused("BLOCKED", addParent(2, "b"), receipt(0, 2));
    assertApplied(addParent(2, "b"), deleteParent(2), deleteParent(9), receipt(0, 4));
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

  private static Stmt.Builder receipt(int pulls, long lastChange) {
    return stmt(
        "INSERT INTO "
            + Push.RECEIPTS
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
    steps.add(Requests.step(isOpen, Push.CREATE_RECEIPTS));
    for (Stmt.Builder change : changes) {
      steps.add(Step.newBuilder().setCondition(isOpen).setStmt(change).build());
    }
    steps.add(Requests.step(isOpen, "COMMIT"));
    return Requests.batch(steps.toArray(Step[]::new));
  }
}
