package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;

/** Ends the calls that have come on one connection. */
record Answers(LocalEnd endpoint, FrameSocket connection) implements Network.Replies {
  /** More than for calls, because a dropped answer leaves the outcome unknown. */
  static final long MAX_BACKLOG_BYTES = 4 * LocalEnd.MAX_BACKLOG_BYTES;

  @Override
  public void answer(long tag, MessageLite answer) {
    if (hasRoom(tag, Network.NOBODY, /* database= */ "", answer.getSerializedSize())) {
      connection.write(FrameSocket.ANSWER, tag, 0, answer);
    }
  }

  @Override
  public void answer(long tag, long account, String database, Buffer answer) {
    if (hasRoom(tag, account, database, answer.size())) {
      connection.write(FrameSocket.ANSWER, tag, 0, account, database, answer);
    }
  }

  @Override
  public void fail(long tag, Failure failure) {
    connection.write(FrameSocket.FAILED, tag, 0, Failures.encode(failure));
  }

  /** Fails the call if there is none. */
  private boolean hasRoom(long tag, long account, String database, int answerBytes) {
    if (answerBytes > endpoint.maxMessageBytes()) {
      fail(tag, Code.OUTCOME_UNKNOWN.because("the answer is too large to pass between nodes"));
      return false;
    }
    if (!connection.hasRoom(account, answerBytes, MAX_BACKLOG_BYTES)
        || !nodeHasRoom(account, database, answerBytes)) {
      fail(tag, Code.OUTCOME_UNKNOWN.because("too many answers are waiting for the network"));
      return false;
    }
    return true;
  }

  /** The fleet's own answers always have room on a connection that keeps up. */
  private boolean nodeHasRoom(long account, String database, int answerBytes) {
    return answerBytes <= FrameWriter.SMALL_BYTES
        || (account == Network.NOBODY && connection.keepsUp())
        || endpoint.memory().answers().hasRoomFor(new Tenant(account, database), answerBytes);
  }
}
