package dev.flotilla.object;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.Limits;
import dev.flotilla.object.RequestState.Finished;
import dev.flotilla.object.client.ClientDoubt.Need;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.session.StoredView;
import dev.flotilla.protocol.AnswerDigest;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.TableScope;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Ends an object's requests. An answer that the output gate has released leaves once it is certain
 * that this node still led when the request read. It belongs to the loop.
 */
final class Replies {

  private final Resources node;
  private final ClientWatch clients;
  private final OpenDatabase database;
  private final Engine engine;
  private final ActiveRequests requests;
  private final IdleStreams streams;

  Replies(
      Resources node,
      ClientWatch clients,
      OpenDatabase database,
      Engine engine,
      ActiveRequests requests,
      IdleStreams streams) {
    this.node = node;
    this.clients = clients;
    this.database = database;
    this.engine = engine;
    this.requests = requests;
    this.streams = streams;
  }

  /** All that the request could have seen is on a majority's disks. */
  void onReleased(Request request) {
    Failure dropped = request.dropped;
    if (dropped != null
        && (request.hasWritten() || request.call.ifUnused == null || !isFinal(dropped))) {
      failOrDoubt(request, dropped);
    } else if (dropped != null) {
      after(logUnusedKey(request.call), request, () -> fail(request, dropped));
    } else if (ReceiptWriter.lacksAnswer(request)) {
      after(
          database.shard.replicate(ReceiptWriter.lateAnswer(request, database.record)),
          request,
          () -> answer(request));
    } else if (request.hasWritten()) {
      confirmInTime(request);
    } else {
      answerIfWanted(request);
    }
  }

  /** Whether it tells the client what the request itself would do, and not to try again. */
  private static boolean isFinal(Failure refusal) {
    return switch (refusal.code()) {
      case BAD_REQUEST, BLOCKED, CONFLICT, SQLITE_INTERRUPT, TOO_LARGE -> true;
      default -> false;
    };
  }

  private void answerIfWanted(Request request) {
    CompletableFuture<Void> hold = clients.hold(request, engine, Need.TOKEN);
    if (hold == null) {
      answerUnwritten(request);
    } else {
      after(hold, request, () -> answerUnwritten(request));
    }
  }

  private void answerUnwritten(Request request) {
    if (request.call.ifUnused == null) {
      confirm(request);
    } else {
      // The log's round also shows that this node still leads.
      after(logUnusedKey(request.call), request, () -> answer(request));
    }
  }

  /**
   * A request of this object stays under way meanwhile, so another try under its key waits for it.
   */
  CompletableFuture<Void> logUnusedKey(QueryCall call) {
    return database.shard.replicate(
        ReceiptWriter.unusedKey(
            call.idempotencyKey, requireNonNull(call.ifUnused), database.record));
  }

  /** Goes on once a step is done, or fails the request as that does. */
  private void after(CompletableFuture<Void> step, Request request, Runnable next) {
    Futures.on(
        node.loop,
        step,
        _ -> {
          if (!request.hasEnded()) {
            next.run();
          }
        },
        new ProvenReply(request)::onFailed);
  }

  /**
   * Fails a request with {@code cause}, or with an unknown outcome if it has published a commit.
   */
  void failOrDoubt(Request request, Failure cause) {
    fail(request, request.hasWritten() ? unknown(cause) : cause);
  }

  void fail(Request request, Failure cause) {
    engine.abort(request, cause);
    requests.remove(request);
    if (!request.hasWritten() && request.carried != null && database.stopped == null) {
      streams.adopt(
          IdleStream.newBuilder().setBaton(request.call.baton).setState(request.carried).build());
    }
    request.fail(cause);
  }

  void issueBaton(Request request, Stream stream) {
    if (stream.inTransaction) {
      stream.context = Batons.contextAfter(request.call.baton, request.requests);
      stream.answers =
          AnswerDigest.after(Batons.answersOf(request.call.baton), request.connection.answer);
    } else if (stream.state.getStoredSqlCount() > 0) {
      stream.context = Batons.contextOf(stream.state.getStoredSqlMap());
    }
    stream.markFor(node.peek.asksAutocommit(request.requests));
    stream.scope = TableScope.of(request.grant);
    streams.issueBaton(stream, request.turn);
  }

  /** A leader that was deposed unawares knows neither its successor's streams nor its receipts. */
  void refuseBaton(QueryCall call) {
    Futures.on(
        node.loop,
        Completion.futureOf(database.shard::confirmLeadership),
        _ -> call.fail(streamExpired()),
        call::fail);
  }

  /** The answer to a baton that nothing here knows. What became of its stream is not known. */
  Failure streamExpired() {
    Limits limits = node.context.limits();
    return Code.STREAM_EXPIRED.because(
        ("the stream has expired, so this request was not run. If it repeats one whose answer was"
                + " lost, the outcome of that one is unknown, and its COMMIT may have been applied."
                + " A stream ends after %s ms idle in a transaction, after %s ms idle with other"
                + " state, or with its leader, and each baton works once")
            .formatted(limits.idleTransactionMillis(), limits.idleStreamMillis()));
  }

  static Failure unknown(Failure cause) {
    return Code.OUTCOME_UNKNOWN.because(
        "a write may have been applied: " + cause.getMessage(),
        cause.code() == Code.NOT_LEADER ? Advice.LEADER_LIVES : Advice.NONE);
  }

  /** See {@link OpenDatabase#nextTime}. */
  private void confirmInTime(Request request) {
    if (database.pages.stored().revision.getTimeMillis() != database.nextTime().latestMillis()) {
      confirm(request);
      return;
    }
    node.loop.schedule(
        Duration.ofMillis(1),
        () -> {
          if (!request.hasEnded()) {
            confirm(request);
          }
        });
  }

  /**
   * A turn that committed has shown that this node led until then, and a lone read's barrier, or a
   * follower that sent the request, may have shown that it led after the client asked. Any other
   * turn may have missed a new leader's write, so a quorum is asked now.
   */
  private void confirm(Request request) {
    if (request.committedInLastTurn()
        || request.job != null
        || StoredView.wasTried(request.call, database)
        || database.shard.leadsAlone()
        || database.shard.isConfirmedBy(request.call)) {
      answer(request);
      return;
    }
    database.shard.confirmLeadership(new ProvenReply(request));
  }

  /** Ends a request once it is known whether this node led. */
  private final class ProvenReply implements Completion {
    private final Request request;

    ProvenReply(Request request) {
      this.request = request;
    }

    @Override
    public void onDone() {
      if (!request.hasEnded()) {
        answer(request);
      }
    }

    @Override
    public void onFailed(Failure failure) {
      if (!request.hasEnded()) {
        failOrDoubt(request, failure);
      }
    }
  }

  private void answer(Request request) {
    Finished finished = (Finished) request.state();
    Stream stream = finished.stream();
    if (stream != null
        && finished.keepsConnection()
        && request.connection.wasRefusedWrite
        && !request.call.endsWithEdge
        && node.peek.isLoneStatement(request.requests)) {
      refuseWrite(request, stream);
      return;
    }
    int resultBytes = request.connection.answer.size();
    if (stream != null) {
      WireWriter.string(request.connection.answer, Answer.BATON_FIELD_NUMBER, stream.baton);
      if (!request.hasTwin) {
        stream.leftByEdge = request.call.edge;
        stream.leftByAttempt = request.call.attempt;
      }
      streams.suspend(stream);
      if (stream.holdsLock && request.call.endsWithEdge) {
        stream.edgeWatch =
            new EdgeWatch(node.context, request.call, engine.writers::size, stream.expire);
      }
    }
    database.activity.onAnswer(finished.rowsRead(), request.unbilledNanos, resultBytes);
    requests.remove(request);
    request.succeed();
    if (!finished.keepsConnection()) {
      node.connections.recycle(request.connection);
    }
  }

  /** Nothing has run, so the stream goes on under the baton that the request came with. */
  private void refuseWrite(Request request, Stream stream) {
    stream.baton = request.call.baton;
    streams.suspend(stream);
    requests.remove(request);
    request.fail(requireNonNull(request.refusalOfWrites));
  }
}
