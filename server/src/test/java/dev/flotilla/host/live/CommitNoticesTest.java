package dev.flotilla.host.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.change.NoticeLog;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.ChangeCalls;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.AwaitCommits;
import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.NewCommits;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a leader tells an edge that listens. A change is written as table+inserts~updates-deletes.
 */
class CommitNoticesTest extends OneDatabase {
  private NewCommits last;

  @BeforeEach
  void listen() {
    rig.run(
        database,
        "CREATE TABLE Parent (id INTEGER PRIMARY KEY, v UNIQUE)",
        "CREATE TABLE child (p REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL)",
        "CREATE TABLE keyed (k PRIMARY KEY) WITHOUT ROWID",
        "CREATE TABLE audit (id INTEGER PRIMARY KEY AUTOINCREMENT)",
        "CREATE VIRTUAL TABLE words USING fts5(body)",
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
        "CREATE VIEW front AS SELECT k FROM keyed",
        "CREATE VIEW swap AS SELECT k FROM keyed",
        "CREATE TRIGGER e INSTEAD OF INSERT ON swap BEGIN DELETE FROM keyed; INSERT INTO keyed"
            + " VALUES (new.k); END",
        "CREATE TRIGGER a INSTEAD OF INSERT ON front BEGIN INSERT INTO keyed VALUES (new.k); END",
        "CREATE TRIGGER b AFTER INSERT ON parent WHEN new.id = 7 BEGIN INSERT INTO audit VALUES"
            + " (NULL); END",
        "CREATE TRIGGER c AFTER INSERT ON parent WHEN new.id = 8 BEGIN DELETE FROM keyed; END",
        "CREATE TRIGGER d AFTER UPDATE ON keyed BEGIN INSERT INTO words VALUES ('x'); END",
        "INSERT INTO parent VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO child VALUES (1), (1)",
        "INSERT INTO keyed VALUES (1)");
    last = world.await(ask(AwaitCommits.newBuilder()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO t VALUES (1), (2); INSERT INTO t VALUES (3) | t+2~0-0 / t+1~0-0
          UPDATE PARENT SET v = 'c' WHERE id = 2 | Parent+0~1-0
          DELETE FROM parent WHERE id = 1 | Parent+0~0-1 child+0~0-2
          DELETE FROM parent WHERE id = 2 | Parent+0~0-1
          UPDATE parent SET id = 5 WHERE id = 1 | Parent+0~1-0 child+0~2-0
          INSERT INTO parent VALUES (6, 'c') | Parent+1~0-0
          INSERT INTO parent VALUES (7, 'c') | Parent+1~0-0 audit+1~0-0
          REPLACE INTO parent VALUES (3, 'a') | Parent+1~0-1 child+0~0-2
          REPLACE INTO parent VALUES (8, 'b') | Parent+1~0-1 keyed+0~0-1
          INSERT INTO parent VALUES (2, 'c') ON CONFLICT DO UPDATE SET v = 'd' | Parent+0~1-0
          DELETE FROM keyed | keyed+0~0-1
          INSERT INTO front VALUES (2) | keyed+1~0-0
          INSERT INTO t SELECT * FROM child | t+2~0-0
          INSERT INTO words VALUES ('a'); DELETE FROM words | words+1~0-0 / words+0~0-1
          INSERT INTO boxes VALUES (1, 2, 3) | boxes+1~0-0
          UPDATE keyed SET k = 2 | keyed+0~1-0 words+0~0-0
          BEGIN; INSERT INTO t VALUES (1); UPDATE t SET v = 2; DELETE FROM child; COMMIT | child+0~0-2 t+1~1-0
          BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; DELETE FROM child; ROLLBACK TO s; COMMIT | t+1~0-0
          BEGIN; DELETE FROM child; ROLLBACK; INSERT INTO t VALUES (1) | t+1~0-0
          BEGIN; DELETE FROM child WHERE 0; INSERT INTO t VALUES (1); COMMIT | t+1~0-0
          CREATE TEMP TABLE keyed (k); BEGIN; INSERT INTO keyed VALUES (1); INSERT INTO t VALUES (1); COMMIT | t+1~0-0
          CREATE TABLE copy AS SELECT * FROM child | copy+0~0-0
          CREATE VIRTUAL TABLE more USING fts5(body); DROP TABLE more | more+0~0-0 / more+0~0-0
          ALTER TABLE t ADD COLUMN w DEFAULT 1 | t+0~0-0
          ALTER TABLE t RENAME TO u | t+0~0-0 u+0~0-0
          BEGIN; DROP TABLE parent; DROP TABLE child; COMMIT | Parent+0~0-0 child+0~0-0
          BEGIN; DROP TABLE t; CREATE TABLE t(v); COMMIT | t+0~0-0
          PRAGMA foreign_keys = OFF; DELETE FROM parent WHERE id = (SELECT max(id) FROM parent); PRAGMA foreign_keys = ON; DELETE FROM parent WHERE id = (SELECT max(id) FROM parent) | Parent+0~0-1 / Parent+0~0-1 child+0~0-2
          BEGIN; ALTER TABLE t RENAME TO old; DROP TABLE old; CREATE TABLE t(v); COMMIT | old+0~0-0 t+0~0-0
          ALTER TABLE t ADD w; BEGIN; ALTER TABLE t DROP w; ALTER TABLE t ADD w; COMMIT | t+0~0-0 / t+0~0-0
          CREATE TABLE boxes_data (v) | boxes_data+0~0-0
          BEGIN; DROP TABLE t; CREATE TABLE t(v); INSERT INTO t VALUES (1); COMMIT | t+0~0-0
          BEGIN; INSERT INTO t VALUES (1); ALTER TABLE t ADD w; COMMIT | t+0~0-0
          INSERT INTO t VALUES (1); BEGIN; ALTER TABLE T ALTER COLUMN v TO v text; ALTER TABLE T ALTER COLUMN v TO v; COMMIT | t+1~0-0 / t+0~0-0
          INSERT INTO swap VALUES (5) | keyed+1~0-1 swap+0~0-0
          CREATE INDEX i ON t (v) | ""
          ANALYZE | ""
          VACUUM | unknown
          """)
  void eachCommitNamesItsTables(String script, String expected) {
    CompletableFuture<NewCommits> waiting = next();
    rig.run(database, script.split("; "));

    assertThat(world.await(waiting).getCommitsList()).isNotEmpty();
    assertThat(heard()).isEqualTo(expected);
  }

  @Test
  void aTransactionThatWroteBeforeAnybodyListenedNamesWhatItMayHaveChanged() {
    database = rig.create();
    rig.run(database, "CREATE TABLE t(v)");
    Answer open = rig.run(rig.open(database, "BEGIN", INSERT));
    last = world.await(ask(AwaitCommits.newBuilder()));
    rig.run(rig.query(database, "COMMIT").setBaton(open.getBaton()));

    assertThat(heard()).isEqualTo("t+0~0-0");
  }

  @Test
  void aChangeOfTheSchemaThatIsInTheLogWhenTheFirstListenerComesNamesItsTable() {
    database = rig.create();
    rig.run(database, "CREATE TABLE t(v)");
    cutLeaderFromFollowers();
    CompletableFuture<Answer> change = rig.send(rig.query(database, "CREATE TABLE u(v)"));
    world.runFor(Duration.ofMillis(30));
    CompletableFuture<NewCommits> first = ask(AwaitCommits.newBuilder());
    world.runFor(Duration.ofMillis(30));
    world.network().heal();
    last = world.await(first);
    world.await(change);

    assertThat(heard()).isEqualTo("u+0~0-0");
  }

  @Test
  void aNewLeaderGoesOnFromTheSameContent() {
    CompletableFuture<NewCommits> waiting = next();
    world.await(rig.handOver("a"));
    world.runFor(Duration.ofSeconds(1));
    assertThat(waiting).isNotDone();
    rig.run(database, INSERT);

    assertThat(heard()).isEqualTo("t+1~0-0");
  }

  @Test
  void listeningWakesNoDatabase() {
    world.await(rig.handOver("a"));
    CompletableFuture<NewCommits> waiting = next();
    world.runFor(Duration.ofSeconds(1));

    assertThat(waiting).isNotDone();
    for (String host : HostRig.HOSTS) {
      assertThat(world.context(host).metrics().get("flotilla.objects.awake").gauge().value())
          .isZero();
    }
  }

  @Test
  void commitsThatNobodyKeptAreAGap() {
    world.runFor(NoticeLog.KEPT.plusSeconds(2));
    rig.run(database, INSERT);

    NewCommits news = world.await(next());
    assertThat(news.getCommitsList()).isEmpty();
    assertThat(news.getAfter().getVersion()).isEqualTo(last.getAfter().getVersion() + 1);
  }

  @Test
  void aMoveEndsTheWaitAndKeepsTheContentsId() {
    CompletableFuture<NewCommits> waiting = next();
    database = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);

    assertThat(waiting).isDone();
    assertThat(world.await(next()).getAfter()).isEqualTo(last.getAfter());
  }

  private String heard() {
    NewCommits news = world.await(next());
    assertThat(news.getAfter()).isEqualTo(last.getAfter());
    return news.getCommitsList().stream()
        .map(CommitNoticesTest::spell)
        .collect(Collectors.joining(" / "));
  }

  private static String spell(CommitNotice commit) {
    return commit.getUnknown()
        ? "unknown"
        : commit.getTablesList().stream()
            .map(it ->
                "%s+%s~%s-%s"
                    .formatted(it.getTable(), it.getInserted(), it.getUpdated(), it.getDeleted()))
            .sorted()
            .collect(Collectors.joining(" "));
  }

  private CompletableFuture<NewCommits> next() {
    return ask(
        AwaitCommits.newBuilder()
            .setAfter(last.getAfter())
            .setKnown(last.getDatabase())
            .setWaitMillis(5_000));
  }

  private CompletableFuture<NewCommits> ask(AwaitCommits.Builder request) {
    Route route = database.getRoute();
    return rig.call(
        route.getShard(),
        ChangeCalls.AWAIT,
        request.setRoute(route).setGrant(HostRig.GRANT).build());
  }
}
