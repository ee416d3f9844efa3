package dev.flotilla.edge.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.hrana.LostTransaction;
import dev.flotilla.object.PipelinePeek;
import dev.flotilla.protocol.BatonMarks;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses within a 200 the clients that leave it to the server to know if a transaction is open.
 * Such a client, as {@code @tursodatabase/serverless} is, ends each request by asking. It takes an
 * HTTP error for a return to autocommit, and would run the rest of its transaction so.
 *
 * <p>The refusal ends the transaction, even if its host would go on. The refused statement may have
 * been the {@code ROLLBACK}, and what followed would then be acknowledged and never committed.
 */
final class TrackedTransactions {
  private static final String OPENING = "{\"baton\":\"";
  private static final byte[] START = (OPENING + BatonMarks.TRACKED).getBytes(US_ASCII);
  private static final Pattern BATON = Pattern.compile(Pattern.quote(OPENING) + "([\\w.-]+)\"");
  private static final int MAX_START_BYTES = 256;

  /**
   * The requests of a body, or what stands for those of one that cannot be read, and its answer.
   */
  record Refusal(Buffer requests, Buffer answer) {}

  private TrackedTransactions() {}

  /** Whether a body, of which this may be only the start, goes on with such a transaction. */
  static boolean isContinuedBy(Buffer body) {
    return body.size() >= START.length
        && Arrays.equals(body.array(), 0, START.length, START, 0, START.length);
  }

  /** Whether a request that has been read must hear of this failure within a 200. */
  static boolean covers(String baton, Buffer requests, Failure failure) {
    return baton.startsWith(BatonMarks.TRACKED)
        && mayPass(failure)
        && new PipelinePeek().asksAutocommit(requests);
  }

  static Buffer refuse(String baton, Buffer requests, Failure failure) {
    SqlError error =
        SqlError.newBuilder()
            .setMessage(failure.getMessage())
            .setCode(failure.code().forClients().name())
            .build();
    return LostTransaction.answer(
        requests, error, baton.startsWith(BatonMarks.LOST) ? baton : BatonMarks.LOST + baton);
  }

  /** For a request that was refused before it was read. Empty if that is to be an HTTP error. */
  static Optional<Refusal> refuse(BodyFormat format, ByteString start, Failure failure) {
    Buffer body = Buffer.wrap(start.toByteArray());
    Matcher baton =
        BATON.matcher(
            new String(body.array(), 0, Math.min(body.size(), MAX_START_BYTES), US_ASCII));
    if (!isContinuedBy(body) || !baton.lookingAt() || !mayPass(failure)) {
      return Optional.empty();
    }
    Buffer requests = new Buffer();
    try {
      format.read(body, requests);
      if (!baton.group(1).startsWith(BatonMarks.LOST)
          && !covers(baton.group(1), requests, failure)) {
        return Optional.empty();
      }
    } catch (Failure malformedOrPartial) {
      requests =
          Buffer.of(
              PipelineRequest.newBuilder().addRequests(StreamRequest.getDefaultInstance()).build());
    }
    return Optional.of(new Refusal(requests, refuse(baton.group(1), requests, failure)));
  }

  static Failure lost() {
    return Code.STREAM_EXPIRED.because(
        "an earlier request of this transaction failed and ended it, so this was not run; send a"
            + " ROLLBACK by itself to go on");
  }

  /** A database that is gone refuses the statements that follow too. */
  private static boolean mayPass(Failure failure) {
    return failure.code() != Code.NOT_FOUND;
  }
}
