package dev.flotilla.storage.rocks;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.log.SyncMark;
import dev.flotilla.storage.log.SyncPoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
final class SecondMark {
  private static final Logger LOG = LoggerFactory.getLogger(SecondMark.class);

  /** Each reboot adds a point for each shard. The earliest are forgotten. */
  private static final int MAX_INHERITED_POINTS = 1 << 14;

  private final Path file;
  private int savedHistory = -1;
  private boolean isFailing;

  SecondMark(Path file) {
    this.file = file;
  }

  /** The history of earlier boots, which ends with their last point. */
  List<SyncPoint> inherited() {
    List<SyncPoint> points = new ArrayList<>();
    try (FileChannel channel = open()) {
      points.addAll(SyncPoint.allOf(Channels.newInputStream(channel).readAllBytes()));
    } catch (IOException e) {
      onFailure(e);
    }
    if (!points.isEmpty()) {
      points.addLast(points.removeFirst());
    }
    return points.subList(Math.max(0, points.size() - MAX_INHERITED_POINTS), points.size());
  }

  /**
   * Saving waits for the disk only if the history has grown. The kernel writes the point in its
   * time.
   */
  void save(SyncMark mark) {
    List<SyncPoint> history = mark.history();
    try (FileChannel channel = open()) {
      channel.write(ByteBuffer.wrap(mark.read().bytes()));
      if (history.size() != savedHistory || isFailing) {
        Channels.newOutputStream(channel).write(SyncPoint.bytesOf(history));
        channel.truncate(channel.position()).force(false);
        savedHistory = history.size();
      }
      isFailing = false;
    } catch (IOException e) {
      onFailure(e);
    }
  }

  private FileChannel open() throws IOException {
    PrivateFiles.createFolder(file.resolveSibling(""));
    return FileChannel.open(
        file,
        Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private void onFailure(IOException e) {
    if (!isFailing) {
      LOG.warn(
          "Cannot keep {}, so an old store may go unseen after a reboot: {}", file, e.toString());
    }
    isFailing = true;
  }
}
