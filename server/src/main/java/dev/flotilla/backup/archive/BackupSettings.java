package dev.flotilla.backup.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.blob.FolderStore;
import dev.flotilla.backup.blob.MountPoint;
import dev.flotilla.backup.blob.S3Bucket;
import dev.flotilla.backup.blob.S3Store;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code backup} of a fleet file. It names a folder or a bucket.
 *
 * @param retentionSeconds how far back a database can be restored
 */
public record BackupSettings(
    @Nullable String folder, @Nullable S3Bucket s3, Long retentionSeconds) {
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  private static final Duration MIN_RETENTION = Duration.ofMinutes(1);
  private static final Duration MAX_RETENTION = Duration.ofDays(3_650);

  public BackupSettings {
    retentionSeconds = requireNonNullElse(retentionSeconds, DEFAULT_RETENTION.toSeconds());
    checkArgument((folder == null) != (s3 == null), "give either folder or s3");
    checkArgument(
        folder == null || Path.of(folder).isAbsolute(), "folder must be an absolute path");
    checkArgument(
        retentionSeconds >= MIN_RETENTION.toSeconds()
            && retentionSeconds <= MAX_RETENTION.toSeconds(),
        "retention_seconds must be from %s to %s",
        MIN_RETENTION.toSeconds(),
        MAX_RETENTION.toSeconds());
  }

  /** The same retention as {@code earlier}, if there is one, in a folder. */
  public static BackupSettings inFolder(Path folder, @Nullable BackupSettings earlier) {
    long retention = earlier == null ? DEFAULT_RETENTION.toSeconds() : earlier.retentionSeconds;
    return new BackupSettings(folder.toAbsolutePath().toString(), null, retention);
  }

  /** Tells one place from another, and has no keys in it. */
  public String place() {
    if (s3 == null) {
      return requireNonNull(folder);
    }
    URI at = s3.endpoint();
    return at == null
        ? s3.toString()
        : s3 + " at " + at.getHost() + (at.getPort() < 0 ? "" : ":" + at.getPort());
  }

  /** The backup of the fleet with this id, to be read. Several fleets can share a place. */
  public Backup open(String fleet) {
    return open(fleet, root -> new FolderStore(root, null));
  }

  private Backup open(String fleet, Function<Path, BlobStore> inFolder) {
    BlobStore store =
        s3 != null ? new S3Store(s3) : inFolder.apply(Path.of(requireNonNull(folder)));
    return new Backup(store, fleet, Duration.ofSeconds(retentionSeconds));
  }

  /**
   * The same, for its own nodes. A control node gives a file of its own: see {@link MountPoint}.
   */
  public Backup openForNode(String fleet, @Nullable Path note) {
    return open(fleet, root -> new FolderStore(root, new MountPoint(root.resolve(fleet), note)));
  }
}
