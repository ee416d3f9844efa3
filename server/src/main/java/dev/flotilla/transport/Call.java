package dev.flotilla.transport;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import java.io.IOException;

/**
 * A call whose messages stay encoded, so that making it allocates nothing. It ends exactly once,
 * with {@link #onAnswer} or {@link #onFailure}, and may then be made again.
 */
public interface Call {
  Method<?, ?> method();

  /** Whose share of the connection it takes. */
  default long account() {
    return Network.NOBODY;
  }

  /** By the loop's clock. */
  long deadlineNanos();

  /** The count may leave out a few hundred. */
  int requestBytes();

  /** This method may be called later than the call was made, or never. */
  void writeRequest(Buffer out);

  /**
   * The buffer is used again once this returns, unless its bytes are {@link Buffer#take}n. Throws
   * if the answer is malformed, which does not end the call.
   */
  void onAnswer(Buffer answer) throws IOException;

  /** With the failures of {@link Caller#call}. */
  void onFailure(Failure failure);
}
