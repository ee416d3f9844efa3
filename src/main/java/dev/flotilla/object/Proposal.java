package dev.flotilla.object;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Receipt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log entry of an object's. The last part of each commit has a receipt, so that the shard can
 * tell from its log alone whether a request wrote.
 */
public record Proposal(CommitEntry commit, @Nullable Receipt receipt) {
  /** A larger answer is not kept, and a repeat learns only that the request was applied. */
  private static final int MAX_ANSWER_BYTES = 64 << 10;

  /** A client would take no baton as leave to go on in a new stream, outside its transaction. */
  private static final String DEAD_BATON = "expired";

  /** The turn's commits. If it finished its request, the last one carries the answer. */
  static List<Proposal> of(Turn turn) {
    Query query = turn.request().query;
    Receipt.Builder receipt =
        Receipt.newBuilder().setAttempt(query.getAttempt()).setKey(query.getIdempotencyKey());
    List<Proposal> proposals = new ArrayList<>(turn.commits().size());
    for (CommitEntry commit : turn.commits()) {
      boolean last = proposals.size() == turn.commits().size() - 1;
      if (last && turn.outcome() instanceof Turn.Finished finished) {
        Answer answer = answerOf(finished);
        if (answer.getSerializedSize() <= MAX_ANSWER_BYTES) {
          receipt.setAnswer(answer.toByteString());
        }
      }
      proposals.add(new Proposal(commit, commit.hasMore() ? null : receipt.build()));
    }
    return proposals;
  }

  private static Answer answerOf(Turn.Finished finished) {
    return Answer.newBuilder()
        .addAllResults(finished.results())
        .setBaton(finished.after() == Turn.After.CLOSED ? "" : DEAD_BATON)
        .build();
  }
}
