package dev.flotilla.edge.api.hrana;

import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.LostTransaction;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.List;
import java.util.Optional;

/**
 * Finds a tracked client's {@code COMMIT} that a host of level 6 has failed for good, as for a
 * limit. That host would then wait for a {@code ROLLBACK}, which Go's {@code database/sql} never
 * sends. Later hosts end the transaction themselves.
 */
final class FailedCommit {
  private static final int MAX_REQUEST_BYTES = 2_048;

  private FailedCommit() {}

  /** What the edge sends in the client's place. It asks, so that the stream stays tracked. */
  static Buffer rollback() {
    PipelineRequest.Builder requests = PipelineRequest.newBuilder();
    requests.addRequestsBuilder().getSequenceBuilder().setSql("ROLLBACK");
    requests.addRequestsBuilder().getGetAutocommitBuilder();
    return Buffer.of(requests.build());
  }

  /** The commit's error, unless SQLite would keep the transaction open for another try. */
  static Optional<SqlError> in(Buffer requests, Buffer answer) {
    BatonFlags flags = BatonFlags.in(EncodedResult.batonIn(answer));
    if (flags.tracking() != BatonFlags.Tracking.IN_TRANSACTION
        || requests.size() > MAX_REQUEST_BYTES
        || !onlyCommits(requests)) {
      return Optional.empty();
    }
    StreamResult result = Records.parse(Answer.parser(), answer.toByteString()).getResults(0);
    SqlError error =
        result.hasError()
            ? result.getError()
            : result.getOk().getBatch().getResult().getStepErrorsMap().get(0);
    return Optional.ofNullable(error)
        .filter(it -> !it.getCode().matches("SQLITE_(BUSY|CONSTRAINT).*"));
  }

  /** All that follows the {@code COMMIT} is the one question or step that makes it tracked. */
  private static boolean onlyCommits(Buffer requests) {
    if (!LostTransaction.beginsWithCommit(requests)) {
      return false;
    }
    List<StreamRequest> all =
        Records.parse(PipelineRequest.parser(), requests.toByteString()).getRequestsList();
    return all.stream()
            .mapToInt(it -> it.hasBatch() ? it.getBatch().getBatch().getStepsCount() : 1)
            .sum()
        == 2;
  }
}
