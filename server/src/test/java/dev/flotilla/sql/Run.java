package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Grant;
import java.util.List;

/** One pipeline on a session, in messages where the session has bytes. */
public final class Run {
  private final Session session;
  private final Buffer answer = new Buffer();

  public Run(Session session, Grant grant, long deadlineNanos, StreamRequest... requests) {
    this.session = session;
    session.start(encode(requests), answer, grant, deadlineNanos);
  }

  public static Buffer encode(StreamRequest... requests) {
    return Buffer.of(PipelineRequest.newBuilder().addAllRequests(List.of(requests)).build());
  }

  /** False if it waits for the write lock. */
  public boolean advance() {
    return session.advance(/* brief= */ false) == Progress.FINISHED;
  }

  public List<StreamResult> results() {
    Answer parsed = Records.parse(Answer.parser(), answer.toByteString());
    assertThat(parsed.getSerializedSize())
        .as("as the library would write")
        .isEqualTo(answer.size());
    return parsed.getResultsList();
  }

  public boolean closedStream() {
    return session.closedStream();
  }

  public void interrupt() {
    session.interrupt();
  }

  public void release() {
    session.release();
  }
}
