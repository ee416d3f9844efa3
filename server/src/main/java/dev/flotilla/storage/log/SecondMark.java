package dev.flotilla.storage.log;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link SyncMark} on another disk than the store's, which outlasts a reboot. It is
 * always somewhat behind, so it can show that a store is old, but never that one is whole. It
 * therefore comes back only as the history of the next boot's mark. A node goes on without it if it
 * fails.
 *
 * <p>The file has the mark's point, and then its history.
 */
public final class SecondMark {
  private static final Logger LOG = LoggerFactory.getLogger(SecondMark.class);

  /** Each reboot adds a point for each shard. The earliest are forgotten. */
  private static final int MAX_INHERITED_POINTS = 1 << 14;

  /** Where the mark is kept. Anyone may delete it at any time, and it is then empty. */
  public interface File {
    byte[] read() throws IOException;

    /** Does not wait for the disk. */
    void overwriteStart(byte[] start) throws IOException;

    /** Waits for the disk. */
    void write(byte[] content) throws IOException;
  }

  private final File file;
  private boolean isFailing;

  public SecondMark(File file) {
    this.file = file;
  }

  /** Gives a mark that is new, as after a reboot, the earlier boots' history and last point. */
  public void passOnTo(SyncMark mark) {
    if (!mark.read().equals(SyncPoint.NONE) || !mark.history().isEmpty()) {
      return;
    }
    List<SyncPoint> points = new ArrayList<>();
    try {
      points.addAll(SyncPoint.allOf(file.read()));
    } catch (IOException e) {
      onFailure(e);
    }
    if (!points.isEmpty()) {
      points.addLast(points.removeFirst());
    }
    mark.addToHistory(
        points.subList(Math.max(0, points.size() - MAX_INHERITED_POINTS), points.size()));
  }

  /** It waits for the disk only if the file has another history than the mark. */
  public void save(SyncMark mark) {
    byte[] history = SyncPoint.bytesOf(mark.history());
    byte[] point = mark.read().bytes();
    try {
      if (!isFailing && hasHistory(file.read(), history)) {
        file.overwriteStart(point);
      } else {
        file.write(Bytes.concat(point, history));
      }
      isFailing = false;
    } catch (IOException e) {
      onFailure(e);
    }
  }

  private static boolean hasHistory(byte[] saved, byte[] history) {
    return saved.length >= SyncPoint.BYTES
        && Arrays.equals(saved, SyncPoint.BYTES, saved.length, history, 0, history.length);
  }

  private void onFailure(IOException e) {
    if (!isFailing) {
      LOG.warn(
          "Cannot keep {}, so an old store may go unseen after a reboot: {}", file, e.toString());
    }
    isFailing = true;
  }
}
