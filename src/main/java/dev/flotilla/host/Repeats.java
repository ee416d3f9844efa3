package dev.flotilla.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.object.DatabaseObject;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Settle;
import dev.flotilla.wire.shard.Settlement;
import java.util.concurrent.CompletableFuture;

/**
 * How a leader keeps a request from being applied twice, when an edge or a client sends it again.
 */
final class Repeats {
  private final Loop clock;
  private final DataShard shard;
  private final Leadership leadership;
  private long agedNanos;

  Repeats(Loop clock, DataShard shard, Leadership leadership) {
    this.clock = clock;
    this.shard = shard;
    this.leadership = leadership;
    this.agedNanos = clock.nanoTime();
  }

  /** Gives the query to its object, unless it has been barred or repeats an earlier one. */
  CompletableFuture<Answer> run(Query query, DatabaseObject object) {
    if (shard.state.receipts.isFenced(query.getAttempt())) {
      throw Code.FENCED.because("the request was overtaken during a failover");
    }
    String key = query.getIdempotencyKey();
    if (key.isEmpty()) {
      return object.query(query);
    }
    var underWay = object.replyTo(other -> other.getIdempotencyKey().equals(key));
    if (underWay.isPresent()) {
      return underWay.get();
    }
    return shard
        .state
        .receipts
        .find(query.getRoute().getSequence(), key)
        .map(receipt -> leadership.confirmLeadership().thenApply(_ -> answerIn(receipt)))
        .orElseGet(() -> object.query(query));
  }

  /**
   * Once the fence is applied, the attempt cannot start on this leader or a later one, and all that
   * earlier leaders logged for it has been applied or lost. It can still be running here.
   */
  CompletableFuture<Settlement> settle(Settle settle) {
    return shard
        .propose(DataCommand.newBuilder().setFence(settle.getAttempt()))
        .thenCompose(_ ->
            leadership
                .awake(settle.getRoute().getSequence())
                .flatMap(
                    object -> object.replyTo(it -> it.getAttempt().equals(settle.getAttempt())))
                .map(reply ->
                    reply.handle((answer, thrown) ->
                        thrown == null ? answered(answer) : failed(settle, thrown)))
                .orElseGet(() -> completedFuture(shard.recentWrites.settle(settle.getAttempt()))));
  }

  void tick() {
    if (clock.nanoTime() - agedNanos >= Receipts.PERIOD.toNanos()) {
      agedNanos = clock.nanoTime();
      shard.propose(DataCommand.newBuilder().setOlder(true));
    }
  }

  private static Settlement answered(Answer answer) {
    return Settlement.newBuilder()
        .setApplied(Receipt.newBuilder().setAnswer(answer.toByteString()))
        .build();
  }

  private Settlement failed(Settle settle, Throwable thrown) {
    Failure failure = Failure.of(thrown);
    if (failure.mayHaveApplied()) {
      throw failure;
    }
    return shard.recentWrites.settle(settle.getAttempt());
  }

  private static Answer answerIn(Receipt receipt) {
    if (!receipt.hasAnswer()) {
      throw Code.CONFLICT.because(
          "a request with this Idempotency-Key has written, but was cut short or had an answer too"
              + " large to keep");
    }
    return Records.parse(Answer.parser(), receipt.getAnswer());
  }
}
