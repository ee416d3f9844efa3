package dev.flotilla.object;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.session.Session;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request's pipeline, on its stream's session. */
final class Run {
  final Session session;

  private final Buffer answer = new Buffer();
  private volatile @Nullable Thread worker;

  Run(Session session, Request request) {
    this.session = session;
    session.start(
        Buffer.of(
            PipelineRequest.newBuilder().addAllRequests(request.query.getRequestsList()).build()),
        answer,
        request.query.getGrant().getReadOnly(),
        request.deadlineNanos);
  }

  /** False if it waits for the write lock. */
  boolean advance() {
    worker = Thread.currentThread();
    try {
      return session.advance(/* brief= */ false) == Session.Progress.FINISHED;
    } finally {
      worker = null;
    }
  }

  /** The thread that is inside {@link #advance}, if any is. */
  @Nullable Thread worker() {
    return worker;
  }

  List<StreamResult> results() {
    return Records.parse(Answer.parser(), answer.toByteString()).getResultsList();
  }
}
