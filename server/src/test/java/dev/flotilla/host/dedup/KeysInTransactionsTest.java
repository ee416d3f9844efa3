package dev.flotilla.host.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Idempotency keys on requests that write, and leave the COMMIT to a later one. */
class KeysInTransactionsTest extends OneDatabase {
  @BeforeEach
  void finalizeLevel() {
    raiseLevel();
  }

  @Test
  void aKeyCountsThoughItsCommitHasNone() {
    rig.run(commit(run(begin(), "job", INSERT), ""));
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(failure(request(begin(), "job", INSERT))).isEqualTo(Code.CONFLICT);
    assertThat(failure(request("", "job", INSERT))).isEqualTo(Code.CONFLICT);
    rig.run(database, INSERT);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("CONFLICT")
  void aRepeatGetsTheFirstAnswer() {
    rig.run(commit(run(begin(), "job", INSERT), ""));

    String outcome =
        world.await(
            rig.send(request(begin(), "job", INSERT))
                .handle(
                    (_, thrown) -> thrown == null ? "answer" : Failure.of(thrown).code().name()));
    assertThat(outcome).isEqualTo("answer");
  }

  @Test
  void soDoesEachOfSeveralAndOneOnASchemaChange() {
    String baton = run(run(begin(), "one", INSERT), "two", "CREATE TABLE u(v)");
    rig.run(commit(run(baton, "three", "SAVEPOINT s", INSERT, "RELEASE s"), ""));

    for (String key : new String[] {"one", "two", "three"}) {
      assertThat(failure(request("", key, INSERT))).isEqualTo(Code.CONFLICT);
    }
  }

  @Test
  void soDoesOneOnAStatementThatFailedAndLeftItsTriggersRows() {
    rig.run(
        database,
        "CREATE TABLE u(v NOT NULL)",
        "CREATE TRIGGER fill BEFORE INSERT ON t BEGIN INSERT INTO u VALUES (1), (NULL); END");
    String write = "INSERT OR FAIL INTO t VALUES (1)";
    rig.run(commit(world.await(rig.send(request(begin(), "job", write))).getBaton(), ""));

    assertThat(rig.number(database, "SELECT count(*) FROM u")).isOne();
    assertThat(failure(request(begin(), "job", write))).isEqualTo(Code.CONFLICT);
  }

  @Test
  void aRepeatAfterOtherRequestsIsNotToldThatItWasApplied() {
    rig.run(commit(run(begin(), "job", INSERT), ""));

    assertThat(failure(request(run(begin(), "", INSERT), "job", INSERT)))
        .isEqualTo(Code.BAD_REQUEST);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROLLBACK TO s",
        "ROLLBACK;BEGIN",
        "INSERT OR ROLLBACK INTO u VALUES (NULL);BEGIN"
      })
  void aWriteThatWasUndoneLeavesItsKeyUnused(String undo) {
    rig.run(database, "CREATE TABLE u(v NOT NULL)");
    String baton = run(run(begin(), "", "SAVEPOINT s"), "job", INSERT);
    baton = world.await(rig.send(request(baton, "", undo.split(";", -1)))).getBaton();
    rig.run(commit(run(baton, "", INSERT), ""));

    rig.run(commit(run(begin(), "job", INSERT), ""));
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "DELETE FROM t WHERE rowid < 0",
        "INSERT INTO u VALUES (1), (NULL)",
        "CREATE TEMP TABLE mine AS SELECT 1"
      })
  void soDoesARequestThatWroteNothing(String sql) {
    rig.run(database, "CREATE TABLE u(v NOT NULL)");
    String baton = world.await(rig.send(request(run(begin(), "", INSERT), "job", sql))).getBaton();
    rig.run(commit(baton, ""));

    run("", "job", INSERT);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aTransactionWithAKeyOnEveryRequestGetsTheFirstAnswerToItsCommit() {
    rig.run(database, "INSERT INTO t VALUES (0)");
    String write = "UPDATE t SET v = v + 1";
    Answer first = rig.run(commit(run(run("", "begin", "BEGIN"), "job", write), "commit"));

    assertThat(rig.run(commit(run(run("", "begin", "BEGIN"), "job", write), "commit")))
        .isEqualTo(first);
    assertThat(rig.number(database, "SELECT v FROM t")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, COUNT, "UPDATE t SET v = 2 WHERE v = 0", "SELECT random()"})
  void butASecondRunThatWasShownOtherAnswersGets409(String sql) {
    rig.run(database, "INSERT INTO t VALUES (0)");
    // It shows the same in both runs, so only the other statement makes the difference.
    String write = "INSERT OR REPLACE INTO t (rowid, v) VALUES (9, 9)";
    Query.Builder commit = commit(run(run(begin(), "one", sql), "two", write), "commit");
    Answer first = rig.run(commit);
    long rows = rig.number(database, COUNT);
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(failure(commit(run(run(begin(), "one", sql), "two", write), "commit")))
        .isEqualTo(Code.CONFLICT);
    assertThat(rig.run(commit(commit.getBaton(), "commit"))).isEqualTo(first);
    rig.run(database, INSERT);
    assertThat(rig.number(database, COUNT)).isEqualTo(rows + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "another"})
  void andCannotCommitUnderAnotherKey(String key) {
    rig.run(commit(run(begin(), "job", INSERT), "commit"));

    assertThat(failure(commit(run(begin(), "job", INSERT), key))).isEqualTo(Code.BAD_REQUEST);
    assertThat(failure(request("", "job", INSERT))).isEqualTo(Code.BAD_REQUEST);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void norByARelease() {
    String baton = run(run("", "", "SAVEPOINT o"), "job", INSERT);
    rig.run(request(baton, "release", "RELEASE o"));
    baton = run(run("", "", "SAVEPOINT o"), "job", INSERT);
    assertThat(failure(request(baton, "", "RELEASE o"))).isEqualTo(Code.BAD_REQUEST);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aTwinThatWaitedForTheLockIsNotApplied() {
    String first = run(begin(), "job", INSERT);
    var twin = rig.send(request(begin(), "job", INSERT));
    world.runFor(Duration.ofMillis(100));
    rig.run(commit(first, ""));

    assertThat(failure(commit(world.await(twin).getBaton(), ""))).isEqualTo(Code.BAD_REQUEST);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void norOneThatCommitsBeforeTheFirstIsStored() {
    String first = run(begin(), "job", INSERT);
    var twin = rig.send(request("", "job", INSERT));
    world.runFor(Duration.ofMillis(100));
    rig.run(commit(first, ""));

    assertThat(world.awaitFailure(twin).code()).isEqualTo(Code.BAD_REQUEST);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aRequestThatCommitsAndWritesOnDoesNotRepeatItself() {
    String baton = run(run(begin(), "one", INSERT), "two", "COMMIT", "BEGIN", INSERT);

    rig.run(commit(baton, ""));
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aTransactionHasALimitOnItsKeys() {
    String baton = begin();
    for (int i = 0; i < 10_000; i++) {
      baton = run(baton, "%064d".formatted(i), INSERT);
    }
    baton = run(run(baton, "", "COMMIT"), "", "BEGIN");
    for (int i = 0; i < 10_000; i++) {
      baton = run(baton, "second " + i, INSERT);
    }

    assertThat(failure(request(baton, "one more", INSERT))).isEqualTo(Code.BAD_REQUEST);
    assertThat(failure(request("", "%064d".formatted(9_999), INSERT))).isEqualTo(Code.CONFLICT);
    assertThat(rig.number(database, COUNT)).isEqualTo(10_000);
  }

  private String begin() {
    return run("", "", "BEGIN");
  }

  private String run(String baton, String key, String... statements) {
    return rig.run(request(baton, key, statements)).getBaton();
  }

  private Query.Builder request(String baton, String key, String... statements) {
    return rig.open(database, statements).setBaton(baton).setIdempotencyKey(key);
  }

  private Query.Builder commit(String baton, String key) {
    return rig.query(database, "COMMIT").setBaton(baton).setIdempotencyKey(key);
  }

  private Code failure(Query.Builder query) {
    return world.awaitFailure(rig.send(query)).code();
  }
}
