package dev.flotilla.transport.socket;

import dev.flotilla.runtime.netty.DirectSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** The start of a frame or of a TLS record, until the rest has come. Usually there is none. */
public final class Remainder {
  private @Nullable ByteBuf kept;

  /** What was kept, and then {@code bytes}. Pass the result to {@link #keep} after reading it. */
  public ByteBuf before(ByteBuf bytes) {
    return kept == null ? bytes : kept.writeBytes(bytes);
  }

  /** Keeps what has not been read, with room for {@code missingBytes} more. */
  public void keep(ByteBuf joined, int missingBytes) {
    // The read that ends a large frame goes on into the next, and must not have it copied.
    int roomBytes = missingBytes + Math.min(missingBytes, DirectSocket.BUFFER_BYTES);
    if (!joined.isReadable()) {
      clear();
    } else if (kept == null) {
      kept = ByteBufAllocator.DEFAULT.directBuffer(joined.readableBytes() + roomBytes);
      kept.writeBytes(joined);
    } else {
      kept.discardReadBytes().ensureWritable(roomBytes);
    }
  }

  public void clear() {
    if (kept != null) {
      kept.release();
      kept = null;
    }
  }
}
