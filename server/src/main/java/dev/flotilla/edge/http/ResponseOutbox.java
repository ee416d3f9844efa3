package dev.flotilla.edge.http;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one loop's small responses, and sends them one after another once the queries that were
 * ready have run. A send that wakes a client costs the loop its caches, and several times what it
 * costs while that client is still awake. So neither kind of work pays for the other.
 */
final class ResponseOutbox {
  /** Takes a response when its time has come. The bytes are valid only during the call. */
  interface Recipient {
    void deliver(ByteBuffer bytes, int from, int until);
  }

  private static final int CAPACITY_BYTES = 64 << 10;

  /** It bounds what the first of them waits. */
  private static final int MAX_RESPONSES = 64;

  private final Loop loop;
  private final Runnable onTurnEnded = this::onTurnEnded;
  private final ByteBuffer bytes = ByteBuffer.allocateDirect(CAPACITY_BYTES);
  private final Recipient[] recipients = new Recipient[MAX_RESPONSES];
  private final int[] offsets = new int[MAX_RESPONSES + 1];
  private int count;
  private boolean flushDue;

  ResponseOutbox(Loop loop) {
    this.loop = loop;
  }

  /** False if the response is too large for this way. */
  boolean add(Recipient recipient, Buffer head, Buffer body) {
    int length = head.size() + body.size();
    if (length > CAPACITY_BYTES) {
      return false;
    }
    if (count == MAX_RESPONSES || offsets[count] + length > CAPACITY_BYTES) {
      flush();
    }
    int at = offsets[count];
    bytes.put(at, head.array(), 0, head.size()).put(at + head.size(), body.array(), 0, body.size());
    recipients[count++] = recipient;
    offsets[count] = at + length;
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(onTurnEnded);
    }
    return true;
  }

  /**
   * Direct memory that the caller may use until the next {@link #add}. Null if it has too little.
   */
  @Nullable ByteBuffer spare(int length) {
    return offsets[count] + length > CAPACITY_BYTES ? null : bytes.slice(offsets[count], length);
  }

  private void onTurnEnded() {
    flushDue = false;
    flush();
  }

  private void flush() {
    for (int i = 0; i < count; i++) {
      recipients[i].deliver(bytes, offsets[i], offsets[i + 1]);
    }
    count = 0;
  }
}
