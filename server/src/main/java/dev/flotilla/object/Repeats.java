package dev.flotilla.object;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.object.port.Turn;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * What an object knows of a request that comes again, because its answer was lost or is slow. The
 * shard's receipts know the rest. Use it on the loop.
 */
public final class Repeats {
  /** A larger answer is not kept, and a repeat learns only that the request was applied. */
  public static final int REPEATED_ANSWER_BYTES = ReceiptWriter.MAX_ANSWER_BYTES;

  private final OpenDatabase database;
  private final ActiveRequests requests;
  private final IdleStreams streams;
  private final Replies replies;

  Repeats(OpenDatabase database, ActiveRequests requests, IdleStreams streams, Replies replies) {
    this.database = database;
    this.requests = requests;
    this.streams = streams;
    this.replies = replies;
  }

  /**
   * The encoded answer to a request that is under way here, if one matches. A stopped object's
   * commits may still be in the log, so to any question it answers that the outcome is unknown.
   */
  public Optional<CompletableFuture<ByteString>> replyTo(Predicate<QueryCall> matches) {
    if (database.stopped != null) {
      return Optional.of(failedFuture(Replies.unknown(database.stopped)));
    }
    return requests.find(it -> matches.test(it.call)).map(Request::outcome);
  }

  /**
   * Whether a request with the same baton and key is under way. The repeat may then get the baton
   * that it leaves, so its stream outlives the loss of its own answer.
   */
  public boolean joinTwin(QueryCall repeat) {
    Optional<Request> twin =
        requests.find(it ->
            !repeat.baton.isEmpty()
                && it.call.baton.equals(repeat.baton)
                && it.call.idempotencyKey.equals(repeat.idempotencyKey));
    twin.ifPresent(it -> it.hasTwin = true);
    return twin.isPresent();
  }

  /**
   * An attempt's answer was lost, and with it the only baton of the stream that it left. That
   * stream may have the write lock, which it would keep until the idle limit.
   */
  public void endStreamLeftBy(Attempt attempt) {
    streams.endLeftBy(attempt);
  }

  /** The request that came with a baton wrote nothing and gave no answer, so it may come again. */
  public void restoreBaton(String baton) {
    if (database.stopped == null && !baton.isEmpty()) {
      streams.restore(baton);
    }
  }

  /** A baton's turn, unless this object alone can tell whether it has been used. */
  public Optional<Turn> doubtfulTurn(String baton) {
    Stream idle = baton.isEmpty() ? null : streams.find(baton);
    return baton.isEmpty() || (idle != null && !idle.adopted)
        ? Optional.empty()
        : Optional.of(Batons.turnOf(baton));
  }

  /** A hash of a baton's stored SQL and of what its transaction has been asked to do, or 0. */
  public static long contextOf(String baton) {
    return Batons.contextOf(baton);
  }

  /** A hash of what a baton's transaction has shown its client, or 0. */
  public static long answersOf(String baton) {
    return Batons.answersOf(baton);
  }

  /** See {@link IdleStreams#batonForRepeat}. */
  public String batonForRepeat(QueryCall repeat, Receipt first, String left) {
    return streams.batonForRepeat(repeat, first, left);
  }

  /** For a call that is refused before it reaches this object. */
  public CompletableFuture<Void> logUnusedKey(QueryCall call) {
    return replies.logUnusedKey(call);
  }

  public boolean isInUse(String baton) {
    return requests.anyMatch(it -> it.call.baton.equals(baton));
  }

  /** See {@link Replies#streamExpired}. */
  public Failure streamExpired() {
    return replies.streamExpired();
  }
}
