package dev.flotilla.backup.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.blob.S3Bucket;
import dev.flotilla.backup.blob.S3Store;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A folder or a bucket, as a fleet file names it. */
public record BackupPlace(@Nullable String folder, @Nullable S3Bucket s3) {
  public BackupPlace {
    checkArgument((folder == null) != (s3 == null), "give either folder or s3");
    checkArgument(
        folder == null || Path.of(folder).isAbsolute(), "folder must be an absolute path");
  }

  /** Tells one place from another, and has no keys in it. */
  @Override
  public String toString() {
    if (s3 == null) {
      return requireNonNull(folder);
    }
    URI at = s3.endpoint();
    return at == null
        ? s3.toString()
        : s3 + " at " + at.getHost() + (at.getPort() < 0 ? "" : ":" + at.getPort());
  }

  BlobStore open(Function<Path, BlobStore> inFolder) {
    return s3 != null ? new S3Store(s3) : inFolder.apply(Path.of(requireNonNull(folder)));
  }
}
