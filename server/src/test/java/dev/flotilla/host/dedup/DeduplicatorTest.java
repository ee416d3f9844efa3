package dev.flotilla.host.dedup;

import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.placer.HandedStreams;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Settle;
import dev.flotilla.wire.shard.Settlement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeduplicatorTest extends OneDatabase {
  @Test
  void theNextLeaderGivesTheFirstAnswer() {
    Query.Builder write = rig.query(database, INSERT + " RETURNING 7");
    Answer first = rig.run(write);
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(settle(write).getApplied().getAnswer()).isEqualTo(first.toByteString());
  }

  @Test
  void anAttemptThatWasSettledCannotStartLateEvenAfterRestarts() {
    Query.Builder late = rig.query(database, INSERT);
    assertThat(settle(late).getNotAppliedWithinNanos()).isPositive();
    restartAll();

    assertThat(world.awaitFailure(rig.send(late)).code()).isEqualTo(Code.FENCED);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void anAttemptThatIsStillRunningIsWaitedFor() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    Query.Builder queued = rig.query(database, INSERT);
    rig.send(queued);
    world.runFor(Duration.ofSeconds(1));

    assertThat(settle(queued).getApplied().hasAnswer()).isTrue();
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
  }

  @Test
  void aRestartedReplicaDoesNotVouchForWhatCameBeforeIt() {

    Query.Builder write = rig.query(database, INSERT);
    rig.run(write);
    world.runFor(Duration.ofSeconds(5));
    rig.run(database, INSERT);
    world.machines().forEach(machine -> machine.disk().flushSoon());
    world.runFor(Duration.ofMillis(500));
    restartAll();

    Settlement settlement = settle(write);
    assertThat(settlement.hasApplied()).isFalse();
    // Not even to an edge whose clock has stood still.
    assertThat(settlement.getNotAppliedWithinNanos()).isZero();
  }

  @Test
  void aRecordedAnswerNeverResumesItsStream() {
    Query.Builder write = rig.open(database, INSERT, "BEGIN");
    rig.run(write);

    String baton =
        Records.parse(Answer.parser(), settle(write).getApplied().getAnswer()).getBaton();
    var next = rig.send(rig.query(database, INSERT).setBaton(baton));
    assertThat(world.awaitFailure(next).code()).isEqualTo(Code.STREAM_EXPIRED);
  }

  @Test
  void anIdempotencyKeyHoldsAtOnceAndAcrossRestarts() {
    var first = rig.send(rig.query(database, INSERT).setIdempotencyKey("key"));
    var twin = rig.send(rig.query(database, INSERT).setIdempotencyKey("key"));
    assertThat(world.await(twin)).isEqualTo(world.await(first));
    restartAll();

    assertThat(rig.run(rig.query(database, INSERT).setIdempotencyKey("key")))
        .isEqualTo(first.join());
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
  }

  @Test
  void pastADaysReceiptsOnlyNewKeysAreRefused() {
    Answer first = rig.run(rig.query(database, INSERT).setIdempotencyKey("key"));
    // The count of the shard's first day, as if a gigabyte of receipts had been written.
    byte[] count =
        Shard.key(database.getRoute().getShard(), 'r')
            .int64(1)
            .tag('b')
            .int64(database.getAccount())
            .bytes();
    for (String host : HostRig.HOSTS) {
      world
          .context(host)
          .store()
          .entryLog()
          .stage(new Batch().put(Space.STATE, count, Longs.toByteArray(1 << 30)));
    }

    var refused = rig.send(rig.query(database, INSERT).setIdempotencyKey("another"));
    assertThat(world.awaitFailure(refused).code()).isEqualTo(Code.OVERLOADED);
    assertThat(rig.run(rig.query(database, INSERT).setIdempotencyKey("key"))).isEqualTo(first);
    rig.run(database, INSERT);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void keysAgeAtTheirPaceThoughNoLeaderLastsAPeriod() {
    for (int i = 0; i < 7; i++) {
      world.runFor(Duration.ofMinutes(4));
      assertThat(rig.leads("a")).isTrue();
      world.network().isolate("a");
      world.runFor(Duration.ofSeconds(5));
      assertThat(rig.leads("a")).isFalse();
      world.network().heal();
    }

    byte[] age = world.context("b").store().get(Space.STATE, Shard.key(SHARD, 'e').bytes());
    long atFirst = Duration.ofDays(1).dividedBy(Receipts.PERIOD);
    assertThat(age).isEqualTo(Longs.toByteArray(atFirst + 2));
  }

  @Test
  void aStreamWithNothingToLoseOutlivesTheLossOfAnAnswer() {
    String baton = rig.run(rig.open(database, INSERT)).getBaton();
    Query.Builder lost = rig.open(database, COUNT).setBaton(baton);
    rig.run(lost);

    assertThat(settle(lost).hasApplied()).isFalse();
    Answer again = rig.run(rig.open(database, "SELECT last_insert_rowid()").setBaton(baton));
    assertThat(HostRig.number(again)).isOne();
    var replayed = rig.send(rig.open(database, INSERT).setBaton(baton));
    assertThat(world.awaitFailure(replayed).code()).isEqualTo(Code.STREAM_EXPIRED);
  }

  @Test
  void andARefusalOfItsRequest() {
    String baton = rig.run(rig.open(database, INSERT)).getBaton();
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    rig.clientsWait = false;
    var dropped = rig.send(rig.open(database, INSERT).setBaton(baton));
    assertThat(world.awaitFailure(dropped).code()).isEqualTo(Code.UNAVAILABLE);

    assertThat(HostRig.number(rig.run(rig.open(database, COUNT).setBaton(baton)))).isOne();
  }

  @Test
  void theBatonOfAWriteWhoseAnswerWasLostStaysUsed() {
    String baton = rig.run(rig.open(database, COUNT)).getBaton();
    Query.Builder lost = rig.open(database, INSERT).setBaton(baton);
    rig.run(lost);

    assertThat(settle(lost).hasApplied()).isTrue();
    var replayed = rig.send(rig.open(database, INSERT).setBaton(baton));
    assertThat(world.awaitFailure(replayed).code()).isEqualTo(Code.STREAM_EXPIRED);
  }

  @Test
  void aTransactionWhoseBatonWasLostGivesUpTheLockAtOnce() {
    Query.Builder lost = rig.open(database, "BEGIN IMMEDIATE", INSERT);
    rig.run(lost);
    var queued = rig.send(rig.query(database, INSERT));

    settle(lost);
    world.runFor(Duration.ofMillis(100));
    assertThat(queued).isCompleted();
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aDeposedLeaderDoesNotDenyItsSuccessorsCommit() {
    cutLeaderFromFollowers();
    world.runUntil(() -> rig.leads("b") || rig.leads("c"));
    String successor = rig.leads("b") ? "b" : "c";
    String baton =
        world.await(rig.sendTo(successor, rig.open(database, "BEGIN", INSERT))).getBaton();
    Query.Builder commit = rig.query(database, "COMMIT").setBaton(baton).setIdempotencyKey("key");
    world.await(rig.sendTo(successor, commit));

    assertThat(rig.leads("a")).isTrue();
    assertThat(world.awaitFailure(rig.sendTo("a", commit)).code()).isEqualTo(Code.NOT_LEADER);
  }

  @Test
  void onlyATransactionThatIsAskedAboutHasAMarkedBaton() {
    Query.Builder asks = rig.open(database, INSERT, "BEGIN");
    asks.addRequestsBuilder().getGetAutocommitBuilder();

    assertThat(rig.run(asks).getBaton()).startsWith(BatonFlags.TRACKED_START);
    assertThat(Records.parse(Answer.parser(), settle(asks).getApplied().getAnswer()).getBaton())
        .startsWith(BatonFlags.TRACKED_START);
    assertThat(rig.run(rig.open(database, "BEGIN")).getBaton())
        .doesNotStartWith(BatonFlags.TRACKED_START);
  }

  @Test
  void andAStreamWithASettingThatIsAskedAbout() {
    rig.run(database, INSERT);
    assertThat(asked("", COUNT)).doesNotStartWith(BatonFlags.TRACKED_START);
    assertThat(BatonFlags.afterRollback(asked("", "PRAGMA recursive_triggers = ON")))
        .isEqualTo("t.a.s.expired");

    String baton = asked("", "PRAGMA foreign_keys = OFF");
    for (int refusals = 0; refusals < 3; refusals++) {
      assertThat(baton).matches(it -> BatonFlags.in(it).isInAutocommit());
      assertThat(asked(baton, INSERT)).matches(it -> BatonFlags.in(it).isInAutocommit());
      baton = BatonFlags.afterRollback(baton);
    }
    assertThat(foreignKeys(baton)).isZero();
    assertThat(rig.number(database, COUNT)).isEqualTo(4);
  }

  @Test
  void andOneThatHasInsertedARow() {
    String baton = asked("", "INSERT INTO t (rowid) VALUES (7)");
    for (int refusals = 0; refusals < 2; refusals++) {
      assertThat(baton).matches(it -> BatonFlags.in(it).isInAutocommit());
      baton = BatonFlags.afterRollback(baton);
    }

    assertLastRowidIsSeven(baton);
  }

  @Test
  void orHasOnlyChangedOne() {
    rig.run(database, "INSERT INTO t (rowid) VALUES (7)");
    String baton = asked("", "UPDATE t SET rowid = 8");
    asked(BatonFlags.afterRollback(baton), "UPDATE t SET rowid = changes()");

    assertThat(rig.number(database, "SELECT rowid FROM t")).isOne();
  }

  @Test
  void theLastRowidOutlivesALostTransaction() {
    String baton = asked(asked("", "INSERT INTO t (rowid) VALUES (7)"), "BEGIN");

    assertLastRowidIsSeven(BatonFlags.afterRollback(BatonFlags.lost(baton)));
    assertThat(BatonFlags.afterRollback(asked("", "BEGIN"))).isEmpty();
  }

  @Test
  void andTheRefusalThatFollowsAKeyedRepeat() {
    String baton = "";
    for (int sent = 0; sent < 2; sent++) {
      baton = asked(rig.open(database, "INSERT INTO t (rowid) VALUES (7)").setIdempotencyKey("k"));
    }

    assertLastRowidIsSeven(BatonFlags.afterRollback(baton));
  }

  @Test
  void aStreamWithStoredSqlIsMarkedOnlyForASetting() {
    Query.Builder stores = rig.open(database, "INSERT INTO t (rowid) VALUES (7)");
    stores.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    String baton = asked(stores);
    assertThat(baton).doesNotStartWith(BatonFlags.TRACKED_START);

    baton = BatonFlags.afterRollback(asked(baton, "PRAGMA foreign_keys = OFF"));
    assertThat(foreignKeys(baton)).isZero();
    assertLastRowidIsSeven(baton);
  }

  @Test
  void itsLastRowidOutlivesALostTransactionToo() {
    Query.Builder stores = rig.open(database, "INSERT INTO t (rowid) VALUES (7)");
    stores.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    String baton = asked(asked(stores), "BEGIN");

    assertLastRowidIsSeven(BatonFlags.afterRollback(BatonFlags.lost(baton)));
  }

  private void assertLastRowidIsSeven(String baton) {
    asked(baton, "UPDATE t SET rowid = last_insert_rowid() + 1");
    assertThat(rig.number(database, "SELECT rowid FROM t")).isEqualTo(8);
  }

  private String asked(String baton, String sql) {
    return asked(rig.open(database, sql).setBaton(baton));
  }

  private String asked(Query.Builder asks) {
    asks.addRequestsBuilder().getGetAutocommitBuilder();
    return rig.run(asks).getBaton();
  }

  @Test
  void aBatonThatHasWrittenIsRefusedByEveryLaterLeader() {
    String first = rig.run(rig.open(database, COUNT)).getBaton();
    String second = rig.run(rig.open(database, INSERT).setBaton(first)).getBaton();
    String third = rig.run(rig.open(database, INSERT).setBaton(second)).getBaton();
    restartAll();
    assertSpent(database, first);
    assertSpent(database, second);

    var once = rig.send(rig.open(database, INSERT).setBaton(third));
    assertSpent(database, third);
    String fourth = world.await(once).getBaton();
    Database moved = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);

    assertSpent(moved, third);
    assertThat(HostRig.number(rig.run(rig.query(moved, COUNT).setBaton(fourth)))).isEqualTo(3);
  }

  @Test
  void norDoesAHandOverThatWasGivenUpBringItBack() {
    Query.Builder store = rig.open(database);
    store.addRequestsBuilder().getStoreSqlBuilder().setSql(INSERT);
    String baton = rig.run(store).getBaton();
    rig.run(rig.open(database, INSERT).setBaton(baton));
    HandedStreams.Builder handed = HandedStreams.newBuilder().setShard(SHARD);
    handed.addDatabasesBuilder().setRoute(database.getRoute()).addStreamsBuilder().setBaton(baton);
    for (String follower : List.of("b", "c")) {
      world.await(
          world
              .context("test")
              .network()
              .call(follower, FleetCalls.HAND_OFF_STREAMS, handed.build(), Duration.ofSeconds(1)));
    }
    world.machine("a").crash();
    world.runUntil(() -> rig.leads("b") || rig.leads("c"));

    assertSpent(database, baton);
  }

  @Test
  void aStreamGoesOnFromTheAnswerToARepeat() {
    String baton = rig.run(rig.open(database, COUNT)).getBaton();
    rig.run(rig.open(database, INSERT).setBaton(baton).setIdempotencyKey("key"));
    restartAll();

    String next =
        rig.run(rig.open(database, INSERT).setBaton(baton).setIdempotencyKey("key")).getBaton();

    assertThat(
            HostRig.number(
                rig.run(rig.query(database, "SELECT last_insert_rowid()").setBaton(next))))
        .isOne();
  }

  @Test
  void aRepeatFromAnotherStreamTakesNeitherTheFirstsStreamNorItsSettings() {
    String lax = rig.run(rig.open(database, "PRAGMA foreign_keys = OFF")).getBaton();
    String first = rig.run(keyed(INSERT).setBaton(lax)).getBaton();
    String strict = rig.run(rig.open(database, COUNT)).getBaton();

    for (String own : List.of(strict, "")) {
      assertThat(foreignKeys(rig.run(keyed(INSERT).setBaton(own)).getBaton())).isOne();
    }
    assertThat(foreignKeys(first)).isZero();
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aRepeatThatStoresSqlGetsAStreamOfItsOwn() {
    Query.Builder write = storing(keyed(INSERT));
    String first = rig.run(write).getBaton();
    String repeat = rig.run(write).getBaton();

    assertThat(storedRowid(repeat)).isOne();
    assertThat(storedRowid(first)).isOne();
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aRepeatKeepsWhatItsStreamHadStoredAndSet() {
    String strict = rig.run(storing(rig.open(database))).getBaton();
    String lax = rig.run(storing(rig.open(database, "PRAGMA foreign_keys = OFF"))).getBaton();
    String first = rig.run(keyed(INSERT).setBaton(strict)).getBaton();
    String repeat = rig.run(keyed(INSERT).setBaton(lax)).getBaton();

    Answer setting = rig.run(rig.open(database, "PRAGMA foreign_keys").setBaton(repeat));
    assertThat(HostRig.number(setting)).isZero();
    assertThat(storedRowid(setting.getBaton())).isOne();
    assertThat(storedRowid(first)).isOne();
  }

  private static Query.Builder storing(Query.Builder query) {
    query
        .addRequestsBuilder()
        .getStoreSqlBuilder()
        .setSqlId(1)
        .setSql("SELECT last_insert_rowid()");
    return query;
  }

  private long storedRowid(String baton) {
    Query.Builder query = rig.open(database).setBaton(baton);
    query.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    return HostRig.number(rig.run(query));
  }

  @Test
  void aRepeatKeepsASettingThatItsOwnStatementsMake() {
    String first = rig.run(keyed("PRAGMA foreign_keys = OFF", INSERT)).getBaton();

    assertThat(foreignKeys(rig.run(keyed("PRAGMA foreign_keys = OFF", INSERT)).getBaton()))
        .isZero();
    assertThat(foreignKeys(first)).isZero();
  }

  @Test
  void norDoesItGoOnWithoutOneThatTheFirstStreamAlreadyHad() {
    String lax = rig.run(rig.open(database, "PRAGMA foreign_keys = OFF")).getBaton();
    rig.run(keyed("PRAGMA foreign_keys = OFF", INSERT).setBaton(lax));

    assertSpent(database, rig.run(keyed("PRAGMA foreign_keys = OFF", INSERT)).getBaton());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatsBatonTellsItsEdgeOfTheSettingToKeep(boolean firstHadItToo) {
    String lax = rig.run(asking(rig.open(database, "PRAGMA foreign_keys = OFF"))).getBaton();
    rig.run(asking(firstHadItToo ? keyed("PRAGMA foreign_keys = OFF", INSERT) : keyed(INSERT)));

    Query.Builder repeat =
        firstHadItToo ? keyed("PRAGMA foreign_keys = OFF", INSERT) : keyed(INSERT).setBaton(lax);
    String baton = rig.run(asking(repeat)).getBaton();

    assertThat(baton).matches(it -> BatonFlags.in(it).isInAutocommit());
    for (String next : List.of(baton, BatonFlags.afterRollback(baton))) {
      assertThat(foreignKeys(next)).isZero();
    }
    assertThat(rig.number(database, COUNT)).isOne();
  }

  private static Query.Builder asking(Query.Builder query) {
    query.addRequestsBuilder().getGetAutocommitBuilder();
    return query;
  }

  @Test
  void aStreamWhoseBatonATwinGotOutlivesTheLossOfTheFirstAnswer() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    String open = rig.run(rig.open(database, "BEGIN")).getBaton();
    Query.Builder first = keyed(INSERT).setBaton(open);
    var _ = rig.send(first);
    world.runFor(Duration.ofMillis(50));
    var twin = rig.send(keyed(INSERT).setBaton(open));
    world.runFor(Duration.ofMillis(50));
    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    String baton = world.await(twin).getBaton();

    assertThat(settle(first).hasApplied()).isFalse();
    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aWriteDoesNotTakeTheAnswerOfATwinInATransaction() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    String open = rig.run(rig.open(database, "BEGIN")).getBaton();
    var inTransaction = rig.send(keyed(INSERT).setBaton(open));
    world.runFor(Duration.ofMillis(50));
    var alone = rig.send(keyed(INSERT));
    world.runFor(Duration.ofMillis(50));
    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    rig.run(rig.query(database, "ROLLBACK").setBaton(world.await(inTransaction).getBaton()));

    world.await(alone);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aLostTransactionsStreamGoesOnWithItsForeignKeysOrNotAtAll() {
    String lax =
        rig.run(rig.open(database, "PRAGMA foreign_keys = OFF", "BEGIN", INSERT)).getBaton();
    String tied = rig.run(rig.open(database, "PRAGMA recursive_triggers = ON", "BEGIN")).getBaton();
    String plain = rig.run(rig.open(database, "BEGIN")).getBaton();
    restartAll();

    assertThat(foreignKeys(BatonFlags.afterRollback(lax))).isZero();
    assertSpent(database, BatonFlags.afterRollback(tied));
    assertThat(BatonFlags.afterRollback(plain)).isEmpty();
  }

  private Query.Builder keyed(String... statements) {
    return rig.open(database, statements).setIdempotencyKey("key");
  }

  private long foreignKeys(String baton) {
    return HostRig.number(rig.run(rig.open(database, "PRAGMA foreign_keys").setBaton(baton)));
  }

  @Test
  void aRequestThatWentOnAfterItsLastCommitHasItsAnswerKept() {
    String[] statements = {fill(5_000), "DELETE FROM t WHERE rowid < 0"};
    Answer first = rig.run(rig.query(database, statements).setIdempotencyKey("key"));

    assertThat(rig.run(rig.query(database, statements).setIdempotencyKey("key"))).isEqualTo(first);
  }

  @Test
  void aKeyedCommitRepeatsOnlyThatOfATransactionThatDidTheSame() {
    rig.run(database, INSERT);
    String add = "UPDATE t SET v = v + 10";
    Answer first = world.await(commit(add));

    assertThat(world.await(commit(add))).isEqualTo(first);
    assertThat(world.awaitFailure(commit("UPDATE t SET v = v + 100")).code())
        .isEqualTo(Code.BAD_REQUEST);
    var next = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofSeconds(1));
    assertThat(next).isCompleted();
    assertThat(rig.number(database, "SELECT sum(v) FROM t")).isEqualTo(12);
  }

  @Test
  void aRepeatIsKnownByItsFormerKeyAndWithoutItsClose() {
    Answer first = rig.run(rig.query(database, INSERT).setIdempotencyKey("old"));

    assertThat(rig.run(rig.query(database, INSERT).setIdempotencyKey("new").setFormerKey("old")))
        .isEqualTo(first);
    assertThat(
            world
                .awaitFailure(rig.send(rig.open(database, INSERT).setIdempotencyKey("old")))
                .code())
        .isEqualTo(Code.CONFLICT);
  }

  @Test
  void norDoesAStatementRepeatOneWhoseStoredTextWasAnother() {
    Answer first = world.await(runStored(INSERT));

    Answer repeated = world.await(runStored(INSERT));
    assertThat(repeated.getResultsList()).isEqualTo(first.getResultsList());
    assertThat(repeated.getBaton()).isNotEqualTo(first.getBaton());
    assertThat(world.awaitFailure(runStored("DELETE FROM t")).code()).isEqualTo(Code.BAD_REQUEST);
  }

  private CompletableFuture<Answer> runStored(String sql) {
    Query.Builder store = rig.open(database);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(sql);
    Query.Builder use = rig.open(database).setBaton(rig.run(store).getBaton());
    use.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    return rig.send(use.setIdempotencyKey("job"));
  }

  private CompletableFuture<Answer> commit(String write) {
    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE", write)).getBaton();
    return rig.send(rig.query(database, "COMMIT").setBaton(baton).setIdempotencyKey("job"));
  }

  private void assertSpent(Database where, String baton) {
    assertThat(world.awaitFailure(rig.send(rig.open(where, INSERT).setBaton(baton))).code())
        .isEqualTo(Code.STREAM_EXPIRED);
  }

  private Settlement settle(Query.Builder query) {
    Settle settle =
        Settle.newBuilder()
            .setRoute(query.getRoute())
            .setAttempt(query.getAttempt())
            .setBaton(query.getBaton())
            .build();
    return world.await(rig.call(SHARD, ShardCalls.SETTLE, settle));
  }

  private void restartAll() {
    HostRig.HOSTS.forEach(host -> world.machine(host).crash());
    HostRig.HOSTS.forEach(host -> world.machine(host).restart());
    world.runFor(Duration.ofSeconds(4));
  }
}
