package dev.flotilla.object;

import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.object.session.Draft;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.LoopNetwork;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose SQL runs on a client loop, or in a batch. The test carries them to the object. */
class DraftsTest extends OneDatabase {
  private static final String APPEND = "INSERT INTO t SELECT count(*) + 1 FROM t RETURNING v";

  private Loop clientLoop;
  private QueryCall.Reader reader;

  @BeforeEach
  void addClientLoop() {
    rig.run(database, INSERT, "DELETE FROM t");
    clientLoop = world.machine("a").newLoop().loop();
    reader =
        rig.host("a")
            .readers()
            .newEngine(clientLoop, new QueryScheduler(clientLoop), LoopNetwork.NONE);
  }

  @Test
  void aDraftIsItsRequestsTurn() {
    Call write = arrive(rig.query(database, APPEND));
    assertThat(rows()).isZero();

    assertThat(HostRig.number(deliver(write))).isOne();
    assertThat(drafts("kept")).isOne();
    assertThat(rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {APPEND, COUNT})
  void anExceptionOnAClientLoopFailsOnlyItsRequest(String sql) {
    RuntimeException bug = new NullPointerException("planted");
    var logged = world.expectLogged(bug);
    rig.plant(bug);
    Call call = new Call(rig.query(database, sql).build());

    clientLoop.execute(() -> reader.tryRead(call));

    assertThat(world.awaitFailure(call.answer).code()).isEqualTo(Code.INTERNAL);
    assertThat(logged).hasValue(1);
    assertThat(HostRig.number(deliver(arrive(rig.query(database, APPEND))))).isOne();
  }

  @Test
  void aDraftThatIsDroppedHoldsNobodyUp() {
    arrive(rig.query(database, APPEND));

    assertThat(HostRig.number(deliver(arrive(rig.query(database, APPEND))))).isOne();
    assertThat(HostRig.number(deliver(arrive(rig.query(database, APPEND))))).isEqualTo(2);
    assertThat(drafts("kept")).isOne();
  }

  @Test
  void aDraftThatAnotherWriteHasOvertakenRunsAgain() {
    Call write = arrive(rig.query(database, APPEND));
    rig.run(database, APPEND);

    assertThat(HostRig.number(deliver(write))).isEqualTo(2);
    assertThat(drafts("stale")).isOne();
  }

  @Test
  void aDraftWaitsForATransactionThatHasTakenTheLockMeanwhile() {
    Call write = arrive(rig.query(database, APPEND));
    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE", APPEND)).getBaton();
    send(List.of(write));
    rig.run(rig.query(database, "COMMIT").setBaton(baton));

    assertThat(HostRig.number(world.await(write.answer))).isEqualTo(2);
  }

  @Test
  void aDraftDoesNotOutlastAChangeOfTheRules() {
    Call write = arrive(rig.query(database, APPEND));
    Database.Builder changed = database.toBuilder();
    changed.getConfigurationBuilder().setBlockWrites(true);
    rig.feed(SHARD, Entry.newBuilder().setDatabaseChanged(changed));
    world.await(rig.enforce(database));

    assertThat(deliver(write).getResults(0).getError().getCode()).isEqualTo("BLOCKED");
    assertThat(rows()).isZero();
  }

  @Test
  void norItsAccountsGoingOverItsLimit() {
    Call write = arrive(rig.query(database, APPEND));
    rig.isOverLimit = true;

    assertThat(deliver(write).getResults(0).getError().getCode()).isEqualTo("BLOCKED");
    assertThat(rows()).isZero();
  }

  @Test
  void aDraftEndsWithItsObject() {
    Call write = arrive(rig.query(database, APPEND));
    Call read = arrive(rig.query(database, COUNT).setIdempotencyKey("ab"));
    world
        .context("a")
        .loop()
        .execute(() ->
            rig.leader("a").awake(database.getRoute().getSequence()).orElseThrow().sleepIfIdle());
    rig.run(database, APPEND);

    assertThat(HostRig.number(deliver(write))).isEqualTo(2);
    assertThat(HostRig.number(deliver(read))).isEqualTo(2);
  }

  @Test
  void noSqlRunsForATokenThatIsRefused() {
    Query.Builder query = rig.query(database, APPEND);
    query.getGrantBuilder().setAccount(2);

    assertThat(arrive(query).triedOn).isNull();
  }

  @Test
  void norForOneOverItsRateLimitAndEachCountsOnce() {
    Database.Builder changed = database.toBuilder();
    changed.getConfigurationBuilder().getLimitsBuilder().setRequestsPerSecond(2);
    rig.feed(SHARD, Entry.newBuilder().setDatabaseChanged(changed));
    deliver(arrive(rig.query(database, APPEND)));
    deliver(arrive(rig.query(database, APPEND)));
    Call third = arrive(rig.query(database, APPEND));
    assertThat(third.triedOn).isNull();
    send(List.of(third));

    assertThat(world.awaitFailure(third.answer).code()).isEqualTo(Failure.Code.RATE_LIMITED);
    assertThat(drafts("kept")).isEqualTo(2);
  }

  @Test
  void aDraftStoresItsKeyAndTheRepeatsDraftIsDropped() {
    Answer first = deliver(arrive(rig.query(database, APPEND).setIdempotencyKey("ab")));
    Answer repeat = deliver(arrive(rig.query(database, APPEND).setIdempotencyKey("ab")));

    assertThat(repeat).isEqualTo(first);
    assertThat(drafts("kept")).isOne();
    assertThat(rows()).isOne();
  }

  @Test
  void aStreamKeepsItsCountersFromDraftToDraft() {
    String baton = deliver(arrive(rig.open(database, INSERT))).getBaton();
    baton = deliver(arrive(rig.open(database, INSERT).setBaton(baton))).getBaton();
    Answer last = deliver(arrive(rig.query(database, "SELECT total_changes()").setBaton(baton)));

    assertThat(HostRig.number(last)).isEqualTo(2);
    assertThat(drafts("kept")).isEqualTo(3);
  }

  @Test
  void aTransactionThatOpensUnannouncedRunsInItsObject() {
    String baton = deliver(arrive(rig.open(database, "SAVEPOINT s", APPEND))).getBaton();
    assertThat(rows()).isZero();
    rig.run(rig.query(database, "RELEASE s").setBaton(baton));

    assertThat(rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH n(i) AS (VALUES (1)) INSERT INTO t SELECT i FROM n",
        "with n(i) as (select ')') /* ( */ replace into t select i from n"
      })
  void aWriteThatBeginsWithWithIsNoRead(String sql) {
    deliver(arrive(rig.query(database, sql)));

    assertThat(drafts("kept")).isOne();
    assertThat(rows()).isOne();
  }

  @Test
  void writersThatMeetRunAsABatchWithAnswersKeysAndCountsOfTheirOwn() {
    List<Call> writes = crowd(200);
    send(writes);

    assertThat(positions(writes)).isEqualTo(LongStream.rangeClosed(1, 200).boxed().toList());
    assertThat(drafts("kept")).isGreaterThan(200 - WriteBatch.MIN_WRITERS);
    for (int i = 0; i < writes.size(); i++) {
      assertThat(rig.run(rig.query(database, APPEND).setIdempotencyKey("a" + i)))
          .isEqualTo(writes.get(i).answer.join());
    }
    assertThat(rig.describe(database).getUsage().getRowsWritten()).isEqualTo(2 + 200);
  }

  @Test
  void oneThatFailsOrIsSlowCostsTheOthersOfItsBatchNothing() {
    List<Call> writes = crowd(20);
    Call failing = arrive(rig.query(database, "INSERT INTO t VALUES (0), (abs(-1 << 63))"));
    Call slow = arrive(rig.query(database, "CREATE TABLE u(v)"));
    List<Call> all = new ArrayList<>(writes);
    all.add(5, failing);
    all.add(10, slow);
    send(all);

    assertThat(positions(writes)).isEqualTo(LongStream.rangeClosed(1, 20).boxed().toList());
    assertThat(world.await(failing.answer).getResults(0).hasError()).isTrue();
    assertThat(world.await(slow.answer).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(drafts("stale")).isZero();
  }

  @Test
  void noWriteIsDraftedWhileTheLogHasNoRoom() {
    slowFollowersDisks();
    CompletableFuture<Answer> large = rig.send(rig.query(database, fill(5_000)));
    world.runFor(Duration.ofMillis(200));

    assertThat(arrive(rig.query(database, APPEND)).triedOn).isEqualTo(Draft.Skipped.CONTENDED);
    world.await(large);
  }

  @Test
  void norDoesABatchTakeMoreWritersThanItHasRoomFor() {
    slowFollowersDisks();
    String eightPages = "INSERT INTO t VALUES (zeroblob(32000))";
    List<Call> writes =
        IntStream.range(0, 800).mapToObj(_ -> arrive(rig.query(database, eightPages))).toList();
    send(writes);
    writes.forEach(write -> world.await(write.answer));

    assertThat(drafts("kept")).isGreaterThan(700);
    assertThat(drafts("stale")).isLessThanOrEqualTo(WriteBatch.MAX_PART);
  }

  private void slowFollowersDisks() {
    world.machine("b").disk().setSyncTime(Duration.ofMillis(300));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(300));
  }

  @Test
  void thoseBehindAWriterThatIsDroppedRunAgain() {
    world.machine("a").setBackgroundTime(Duration.ofSeconds(1));
    List<Call> writes = crowd(20);
    Call gone = writes.get(7);
    rig.unawaited = gone.toAttempt();
    send(writes);
    world.awaitFailure(gone.answer);

    assertThat(positions(writes.stream().filter(it -> it != gone).toList()))
        .isEqualTo(LongStream.rangeClosed(1, 19).boxed().toList());
  }

  @Test
  void aBatchLosesNothingButItsTimeWithItsLeader() {
    world.machine("a").setBackgroundTime(Duration.ofSeconds(30));
    List<Call> writes = crowd(20);
    cutLeaderFromFollowers();
    send(writes);

    for (Call unlogged : writes.subList(1, writes.size())) {
      assertThat(world.awaitFailure(unlogged.answer).mayHaveApplied()).isFalse();
    }
  }

  private List<Call> crowd(int writers) {
    return IntStream.range(0, writers)
        .mapToObj(it -> arrive(rig.query(database, APPEND).setIdempotencyKey("a" + it)))
        .toList();
  }

  private List<Long> positions(List<Call> writes) {
    return writes.stream().map(it -> HostRig.number(world.await(it.answer))).sorted().toList();
  }

  private long rows() {
    return rig.number(database, COUNT);
  }

  private double drafts(String outcome) {
    return world
        .context("a")
        .metrics()
        .counter("flotilla.objects.drafts", "outcome", outcome)
        .count();
  }

  private Call arrive(Query.Builder query) {
    Call call = new Call(query.build());
    clientLoop.execute(() -> assertThat(reader.tryRead(call)).isTrue());
    world.await(call.passedOn);
    return call;
  }

  private void send(List<Call> calls) {
    world.context("a").loop().execute(() -> calls.forEach(rig.host("a").queries()::handle));
  }

  private Answer deliver(Call call) {
    send(List.of(call));
    return world.await(call.answer);
  }

  private static final class Call extends QueryCall {
    final CompletableFuture<Boolean> passedOn = new CompletableFuture<>();
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    Call(Query query) {
      route = query.getRoute();
      grant = query.getGrant();
      baton = query.getBaton();
      idempotencyKey = query.getIdempotencyKey();
      edgeNode = query.getEdgeNode();
      edge = query.getAttempt().getEdge();
      attempt = query.getAttempt().getNumber();
      requests =
          Buffer.of(PipelineRequest.newBuilder().addAllRequests(query.getRequestsList()).build());
    }

    @Override
    public void passOn() {
      passedOn.complete(true);
    }

    @Override
    public void succeed(Buffer bytes) {
      answer.complete(Records.parse(Answer.parser(), bytes.toByteString().toByteArray()));
    }

    @Override
    public void fail(Failure failure) {
      answer.completeExceptionally(failure);
    }
  }
}
