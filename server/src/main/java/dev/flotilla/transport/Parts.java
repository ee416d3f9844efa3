package dev.flotilla.transport;

import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.NumberedTable;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The messages that have come in part on one connection. Each takes its whole size at once, and any
 * number of peers may be sending, so accounts' messages draw on a pool that all connections share.
 */
final class Parts {
  /** Before a part's bytes come the whole body's length, and its account. */
  static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;

  /** {@code body} is null if there was no room for it, and its bytes are being dropped. */
  record Begun(@Nullable Buffer body, long account, int drawnBytes) {}

  private final FairPool pool;
  private final int maxMessageBytes;
  private final NumberedTable<Begun> byTag = new NumberedTable<>();

  Parts(LocalEnd endpoint) {
    this.pool = endpoint.memory().arriving();
    this.maxMessageBytes = endpoint.maxMessageBytes();
  }

  void add(long tag, ByteBuf part) throws IOException {
    int wholeBytes = part.readableBytes() < PREFIX_BYTES ? -1 : part.readInt();
    checkFits(wholeBytes >= 0 && wholeBytes <= maxMessageBytes);
    long account = part.readLong();
    Begun begun = byTag.get(tag);
    if (begun == null) {
      begun = begin(account, wholeBytes);
      byTag.put(tag, begun);
    }
    Buffer body = begun.body();
    if (body != null) {
      checkFits(body.size() + part.readableBytes() <= wholeBytes);
      FrameSocket.append(body, part, part.readableBytes());
    }
  }

  /** What has come before the last frame of a message, or null if that is its only one. */
  @Nullable Begun end(long tag) {
    Begun begun = byTag.size() == 0 ? null : byTag.remove(tag);
    if (begun != null) {
      release(begun);
    }
    return begun;
  }

  void clear() {
    byTag.removeAll(_ -> true).forEach(this::release);
  }

  private Begun begin(long account, int wholeBytes) {
    int drawnBytes = account == Network.NOBODY ? 0 : wholeBytes;
    if (drawnBytes > 0 && !pool.draw(account, drawnBytes)) {
      return new Begun(null, account, 0);
    }
    Buffer body = Buffer.wrap(new byte[wholeBytes]);
    body.truncate(0);
    return new Begun(body, account, drawnBytes);
  }

  private void release(Begun begun) {
    if (begun.drawnBytes() > 0) {
      pool.giveBack(begun.account(), begun.drawnBytes());
    }
  }

  private static void checkFits(boolean fits) throws IOException {
    if (!fits) {
      throw new IOException("it sent a part that does not fit its message");
    }
  }
}
