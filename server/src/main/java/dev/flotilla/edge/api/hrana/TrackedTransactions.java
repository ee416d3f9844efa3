package dev.flotilla.edge.api.hrana;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.LostTransaction;
import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.BatonFlags.Tracking;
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
import org.jspecify.annotations.Nullable;

/**
 * Refuses within a 200 the clients that leave it to the server to know if a transaction is open.
 * Such a client, as {@code @tursodatabase/serverless} is, ends each request by asking. It takes an
 * HTTP error for a return to autocommit, and would run the rest of its transaction so. It also goes
 * on in a new stream then, and would do so without its settings.
 *
 * <p>The refusal ends the transaction, even if its host would go on. The refused statement may have
 * been the {@code ROLLBACK}, and what followed would then be acknowledged and never committed.
 */
final class TrackedTransactions {
  private static final String OPENING = "{\"baton\":\"";
  private static final byte[] START = (OPENING + BatonFlags.TRACKED_START).getBytes(US_ASCII);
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

  /**
   * Whether a request that has been read must hear of this failure within a 200. That a stream with
   * settings has expired is an HTTP error, which lets the client go on without them. So it is kept
   * from a bare question, which the client sends by itself, and whose errors the app never sees,
   * and from a {@code ROLLBACK}, whose errors an app ignores.
   */
  static boolean covers(String baton, Buffer requests, Failure failure) {
    BatonFlags flags = BatonFlags.in(baton);
    if (!flags.isTracked() || !mayPass(failure) || isTooMinor(baton, failure)) {
      return false;
    }
    PipelinePeek peek = new PipelinePeek();
    boolean isNews = flags.isInAutocommit() && failure.code() == Code.STREAM_EXPIRED;
    return peek.asksAutocommit(requests)
        && (!isNews
            || peek.onlyAsksAutocommit(requests)
            || LostTransaction.beginsWithRollback(requests));
  }

  /**
   * The baton under which a request runs: one that has new work to do leaves a failed commit
   * behind.
   */
  static String current(String baton, String key, Buffer requests) {
    return BatonFlags.isAfterFailedCommit(baton)
            && !isRepeat(baton, key, requests)
            && !LostTransaction.beginsWithRollback(requests)
            && !new PipelinePeek().onlyAsksAutocommit(requests)
        ? BatonFlags.afterRollback(baton)
        : baton;
  }

  /** With no baton, the client is told that its stream has ended. */
  static Buffer refuse(String baton, Buffer requests, Failure failure) {
    SqlError error =
        SqlError.newBuilder()
            .setMessage(failure.getMessage())
            .setCode(failure.code().forClients().name())
            .build();
    String last = isInTransaction(baton) ? BatonFlags.lost(baton) : baton;
    ClosingBatch closing = BatonFlags.in(last).isLost() ? ClosingBatch.of(requests) : null;
    if (closing == null) {
      return LostTransaction.answer(requests, error, last);
    }
    // libSQL may not know that it is in a transaction, and must not leave it by closing its stream.
    Buffer answer = LostTransaction.answer(closing.withoutClose(), error, last);
    String next = EncodedResult.batonIn(answer);
    return ClosingBatch.closedWith(answer, null, BatonFlags.in(next).isLost() ? next : "");
  }

  /**
   * The baton under which to refuse a request. If a keyed one may have committed its transaction,
   * only its host can tell a repeat what became of it, so the baton names that request.
   */
  static String batonAfter(String baton, String key, Buffer requests, Failure failure) {
    return key.isEmpty() || !failure.mayHaveApplied() || !isInTransaction(baton)
        ? baton
        : BatonFlags.lostTo(hash(key, requests), baton);
  }

  /** Whether a lost transaction's baton comes with the very request that it names. */
  static boolean isRepeat(String baton, String key, Buffer requests) {
    return !key.isEmpty() && BatonFlags.names(baton, hash(key, requests));
  }

  private static boolean isInTransaction(String baton) {
    return BatonFlags.in(baton).tracking() == Tracking.IN_TRANSACTION;
  }

  private static HashCode hash(String key, Buffer requests) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putString(key, UTF_8)
        .putBytes(requests.array(), 0, requests.size())
        .hash();
  }

  /** For a request that was refused before it was read. Empty if that is to be an HTTP error. */
  static Optional<Refusal> refuse(
      BodyFormat format, @Nullable LibsqlClient libsql, ByteString start, Failure failure) {
    Buffer body = Buffer.wrap(start.toByteArray());
    Matcher opening =
        BATON.matcher(
            new String(body.array(), 0, Math.min(body.size(), MAX_START_BYTES), US_ASCII));
    String sent = opening.lookingAt() ? opening.group(1) : "";
    String baton = libsql == null ? sent : libsql.batonBeside(sent);
    if (libsql != null && endsForLibsql(baton, failure)) {
      baton = BatonFlags.lost(baton);
    }
    if (!baton.startsWith(BatonFlags.TRACKED_START)
        || !mayPass(failure)
        || isTooMinor(baton, failure)) {
      return Optional.empty();
    }
    Buffer requests = new Buffer();
    try {
      format.read(body, requests);
      if (!BatonFlags.in(baton).isLost() && !covers(baton, requests, failure)) {
        return Optional.empty();
      }
    } catch (Failure malformedOrPartial) {
      requests =
          Buffer.of(
              PipelineRequest.newBuilder().addRequests(StreamRequest.getDefaultInstance()).build());
    }
    return Optional.of(new Refusal(requests, refuse(baton, requests, failure)));
  }

  /**
   * libSQL keeps its baton after an HTTP error, and does not end every request by asking. If its
   * COMMIT and its ROLLBACK were refused so, its later writes would join that transaction.
   */
  static boolean endsForLibsql(String baton, Failure failure) {
    return LibsqlClient.isInTransaction(baton)
        && !BatonFlags.in(baton).isLost()
        && mayPass(failure);
  }

  static Failure lost() {
    return Code.STREAM_EXPIRED.because(
        "an earlier request of this transaction failed and ended it, so this was not run; send a"
            + " ROLLBACK by itself to go on");
  }

  /**
   * A stream with only a last rowid and counts to lose gets the HTTP errors that invite no repeat.
   */
  private static boolean isTooMinor(String baton, Failure failure) {
    return BatonFlags.in(baton).equals(BatonFlags.of(Tracking.AUTOCOMMIT))
        && failure.code().httpStatus() < Code.OVERLOADED.httpStatus();
  }

  /** A database that is gone refuses the statements that follow too. */
  private static boolean mayPass(Failure failure) {
    return failure.code() != Code.NOT_FOUND;
  }
}
