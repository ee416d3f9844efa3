package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import java.util.function.Consumer;

/**
 * Where an answer is spelled. A small one stays in the buffer. A large one leaves it in pieces, if
 * there is a drain for them, since JSON can be six times the size of what it spells.
 */
public final class Output {
  /** A piece is drained once it has this many bytes. It is never more than seven times as long. */
  static final int PIECE_BYTES = 8 << 10;

  final Buffer buffer;
  private final Consumer<Buffer> drain;

  /** Adds to {@code buffer}, which grows as far as it must. */
  public Output(Buffer buffer) {
    this(buffer, _ -> {});
  }

  /** {@code drain} takes the buffer's bytes and clears it. The last piece is left to the caller. */
  public Output(Buffer buffer, Consumer<Buffer> drain) {
    this.buffer = buffer;
    this.drain = drain;
  }

  void drainIfFull() {
    if (buffer.size() >= PIECE_BYTES) {
      drain.accept(buffer);
    }
  }

  void put(byte[] bytes, int from, int until) {
    for (int at = from; at < until; at += PIECE_BYTES) {
      buffer.put(bytes, at, Math.min(until, at + PIECE_BYTES));
      drainIfFull();
    }
  }
}
