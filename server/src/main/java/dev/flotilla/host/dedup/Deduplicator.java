package dev.flotilla.host.dedup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.Limits;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.MigrationHistory;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.host.state.StoredAnswers;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.Repeats;
import dev.flotilla.object.port.Turn;
import dev.flotilla.protocol.JobVisit;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Settle;
import dev.flotilla.wire.shard.Settlement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a leader keeps a request from being applied twice, when an edge or a client sends it again.
 */
public final class Deduplicator implements LeaderFeature {
  /** A database's receipts of one day may take this many times the limit {@code history_bytes}. */
  private static final int TIMES_HISTORY = 4;

  /** But at least this, which is about eight million keyed writes with short answers. */
  private static final long LEAST_BYTES_A_DAY = 1 << 30;

  private final long bytesADay;
  private final Loop clock;
  private final ShardLeader leader;
  private final RecentWrites recentWrites;
  private long agedNanos;

  public Deduplicator(
      Loop clock, Limits limits, ShardLeader leader, RecentWrites recentWrites, long agedNanos) {
    this.bytesADay =
        Math.max(
            LEAST_BYTES_A_DAY, LongMath.saturatedMultiply(TIMES_HISTORY, limits.historyBytes()));
    this.clock = clock;
    this.leader = leader;
    this.recentWrites = recentWrites;
    this.agedNanos = agedNanos;
  }

  public static void serve(
      Network network, LocalLeaders<Deduplicator> leaders, Quarantine quarantine) {
    network.serve(
        ShardCalls.SETTLE,
        (_, settle) ->
            leaders
                .of(settle.getRoute().getShard(), settle.getEra())
                .settle(settle)
                .thenApply(it ->
                    it.toBuilder()
                        .setQuarantined(quarantine.holds(settle.getRoute().getId()))
                        .build()));
  }

  public void checkNotFenced(QueryCall call) {
    if (leader.state().receipts.isFenced(call.edge, call.attempt)) {
      throw Code.FENCED.because("the request was overtaken during a failover");
    }
  }

  /**
   * While a job's request waited, a restore may have brought its migration record, or another
   * leader may have told the job that the database is unchanged.
   */
  public void checkNotMigrated(QueryCall call) {
    JobVisit visit = call.job;
    if (visit == null) {
      return;
    }
    visit.checkTerm().run();
    if (MigrationHistory.has(
        leader.state().records.require(call.route), visit.job(), visit.incarnation())) {
      throw Code.CONFLICT.because("the database has had this job");
    }
  }

  /**
   * A baton that another leader can take is refused by all once it, or a later one, has written.
   */
  public void checkBatonUnspent(QueryCall call, DatabaseObject object) {
    Turn turn = object.repeats().doubtfulTurn(call.baton).orElse(null);
    if (turn != null
        && (object.repeats().isInUse(call.baton)
            || leader
                .state()
                .receipts
                .find(call.route.getSequence(), turn.key())
                .filter(last -> last.getTurn() >= turn.number())
                .isPresent())) {
      throw object.repeats().streamExpired();
    }
  }

  /** A key must be remembered for a day, so the only way to bound them is to refuse new ones. */
  public void checkRoomForKey(QueryCall call, long account) {
    if (!call.idempotencyKey.isEmpty()
        && !leader.state().receipts.hasRoomFor(account, call.route.getSequence(), bytesADay)) {
      throw Code.OVERLOADED.because(
          "the database has used up its share of this shard's room for a day's idempotency keys;"
              + " send the request without an Idempotency-Key, or wait");
    }
  }

  /** The answer to a request that has the call's idempotency key, and has not ended. */
  public Optional<CompletableFuture<ByteString>> firstUnderWay(
      QueryCall call, DatabaseObject object) {
    String key = call.idempotencyKey;
    return key.isEmpty()
        ? Optional.empty()
        : object.repeats().replyTo(it -> it.idempotencyKey.equals(key));
  }

  /**
   * If a request with the call's idempotency key has written, ends the call as that one ended. All
   * COMMITs read the same, so one repeats another only if their transactions did the same. It gets
   * the first answer only if they were also shown the same.
   */
  public boolean answerIfRepeat(QueryCall call, Receipt receipt, DatabaseObject object) {
    if (receipt.hasUnused() || receipt.getCommittedUnderKey()) {
      return false;
    }
    object.endTransaction(call.baton);
    long context = Repeats.contextOf(call.baton);
    if (context != 0 && context != receipt.getContext()) {
      throw Code.BAD_REQUEST.because(
          "this Idempotency-Key has been used for the same statements in another transaction, or"
              + " with other stored SQL. They were not run, and any open transaction has been"
              + " rolled back; give each write a key of its own");
    }
    long answers = Repeats.answersOf(call.baton);
    if (answers != 0 && answers != receipt.getAnswers()) {
      throw Code.CONFLICT.because(
          "the transaction with this Idempotency-Key has been committed before. This second run has"
              + " been rolled back, and what it was shown, such as row ids, is not what was"
              + " committed; read what was applied");
    }
    String left = Records.parse(Answer.parser(), receipt.getAnswer()).getBaton();
    String baton = left.isEmpty() ? "" : object.repeats().batonForRepeat(call, receipt, left);
    Futures.on(
        clock,
        leader.confirmLeadership().thenApply(_ -> answerIn(receipt, call, baton)),
        answer -> call.succeed(new Buffer().put(answer)),
        call::fail);
    return true;
  }

  /** Whether an answer has a result for each request. A repeat may add or leave out a close. */
  public static boolean fits(ByteString answer, QueryCall repeat) {
    return new WireReader()
            .open(Buffer.wrap(answer.toByteArray()))
            .count(Answer.RESULTS_FIELD_NUMBER)
        == new WireReader().open(repeat.requests).count(PipelineRequest.REQUESTS_FIELD_NUMBER);
  }

  /** What is kept under the call's key, or null. */
  public @Nullable Receipt receiptOf(QueryCall call) {
    return receiptOf(call, call.idempotencyKey)
        .or(() -> receiptOf(call, call.formerKey))
        .orElse(null);
  }

  private Optional<Receipt> receiptOf(QueryCall call, String key) {
    return key.isEmpty()
        ? Optional.empty()
        : leader.state().receipts.find(call.route.getSequence(), key);
  }

  /**
   * Once the fence is applied, the attempt cannot start on this leader or a later one, and all that
   * earlier leaders logged for it has been applied or lost. It can still be running here.
   */
  private CompletableFuture<Settlement> settle(Settle settle) {
    return leader
        .propose(DataCommand.newBuilder().setFence(settle.getAttempt()))
        .thenCompose(_ ->
            leader
                .awake(settle.getRoute().getSequence())
                .flatMap(object ->
                    object.repeats().replyTo(it -> it.toAttempt().equals(settle.getAttempt())))
                .map(reply ->
                    reply.handle((answer, thrown) ->
                        thrown == null ? answered(answer) : failed(settle, thrown)))
                .orElseGet(() -> completedFuture(unanswered(settle))));
  }

  @Override
  public void tick() {
    if (clock.nanoTime() - agedNanos >= Receipts.PERIOD.toNanos()) {
      agedNanos = clock.nanoTime();
      leader.propose(DataCommand.newBuilder().setOlder(true));
    }
  }

  private static Settlement answered(ByteString answer) {
    return Settlement.newBuilder().setApplied(Receipt.newBuilder().setAnswer(answer)).build();
  }

  private Settlement failed(Settle settle, Throwable thrown) {
    Failure failure = Failure.of(thrown);
    if (failure.mayHaveApplied()) {
      throw failure;
    }
    return unanswered(settle);
  }

  /** The attempt is not running, and whatever answer it had has reached nobody. */
  private Settlement unanswered(Settle settle) {
    Settlement settlement = recentWrites.settle(settle.getAttempt());
    leader
        .awake(settle.getRoute().getSequence())
        .ifPresent(object -> {
          object.repeats().endStreamLeftBy(settle.getAttempt());
          if (!settlement.hasApplied()) {
            object.repeats().restoreBaton(settle.getBaton());
          }
        });
    return settlement;
  }

  private static ByteString answerIn(Receipt receipt, QueryCall repeat, String baton) {
    if (!receipt.hasAnswer() || !fits(receipt.getAnswer(), repeat)) {
      throw Code.CONFLICT.because(
          "a request with this Idempotency-Key has written, but was cut short, had an answer too"
              + " large to keep, differed in its close, or left the COMMIT to a later request");
    }
    return StoredAnswers.current(receipt.getAnswer()).setBaton(baton).build().toByteString();
  }
}
