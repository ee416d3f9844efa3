package dev.flotilla.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where the tables stand in the log. It is written with every batch that they take.
 *
 * @param replayFrom the frame from which a restart reads entries. The log has it, whole.
 * @param written the tables hold every change that was logged before this position
 */
public record Checkpoint(long logId, long replayFrom, long written) {
  private static final byte[] KEY = "checkpoint".getBytes(UTF_8);

  public static @Nullable Checkpoint of(View tables) {
    byte[] stored = tables.get(Space.STORE, KEY);
    if (stored == null) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(stored);
    return new Checkpoint(bytes.getLong(), bytes.getLong(), bytes.getLong());
  }

  Batch addTo(Batch batch) {
    ByteBuffer bytes = ByteBuffer.allocate(3 * Long.BYTES);
    return batch.put(
        Space.STORE, KEY, bytes.putLong(logId).putLong(replayFrom).putLong(written).array());
  }
}
