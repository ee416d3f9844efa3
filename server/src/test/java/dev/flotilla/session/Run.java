package dev.flotilla.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.session.Session.Progress;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.List;

/** One pipeline on a session, in messages where the session has bytes. */
final class Run {
  private final Session session;
  private final Buffer answer = new Buffer();

  Run(Session session, boolean readOnly, long deadlineNanos, StreamRequest... requests) {
    this.session = session;
    session.start(encode(requests), answer, readOnly, deadlineNanos);
  }

  static Buffer encode(StreamRequest... requests) {
    return Buffer.of(PipelineRequest.newBuilder().addAllRequests(List.of(requests)).build());
  }

  /** False if it waits for the write lock. */
  boolean advance() {
    return session.advance(/* brief= */ false) == Progress.FINISHED;
  }

  List<StreamResult> results() {
    Answer parsed = Records.parse(Answer.parser(), answer.toByteString());
    assertThat(parsed.getSerializedSize())
        .as("as the library would write")
        .isEqualTo(answer.size());
    return parsed.getResultsList();
  }

  boolean closedStream() {
    return session.closedStream();
  }

  void interrupt() {
    session.interrupt();
  }

  void release() {
    session.release();
  }
}
