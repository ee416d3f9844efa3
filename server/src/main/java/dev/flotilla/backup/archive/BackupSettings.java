package dev.flotilla.backup.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.blob.FolderStore;
import dev.flotilla.backup.blob.MountPoint;
import dev.flotilla.backup.blob.RealThreads;
import dev.flotilla.backup.blob.S3Bucket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code backup} of a fleet file. It names a folder or a bucket.
 *
 * @param retentionSeconds how far back a database can be restored
 * @param regions the regions whose shards go to a place of their own
 */
public record BackupSettings(
    @Nullable String folder,
    @Nullable S3Bucket s3,
    Long retentionSeconds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, BackupPlace> regions) {
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  private static final Duration MIN_RETENTION = Duration.ofMinutes(1);
  private static final Duration MAX_RETENTION = Duration.ofDays(3_650);

  public BackupSettings {
    retentionSeconds = requireNonNullElse(retentionSeconds, DEFAULT_RETENTION.toSeconds());
    regions = new TreeMap<>(requireNonNullElse(regions, Map.of()));
    var _ = new BackupPlace(folder, s3);
    checkArgument(!regions.containsValue(null), "give each of the regions a folder or s3");
    checkArgument(
        retentionSeconds >= MIN_RETENTION.toSeconds()
            && retentionSeconds <= MAX_RETENTION.toSeconds(),
        "retention_seconds must be from %s to %s",
        MIN_RETENTION.toSeconds(),
        MAX_RETENTION.toSeconds());
  }

  /** The same retention and regions as {@code earlier}, if there is one, in a folder. */
  public static BackupSettings inFolder(Path folder, @Nullable BackupSettings earlier) {
    long retention = earlier == null ? DEFAULT_RETENTION.toSeconds() : earlier.retentionSeconds;
    return new BackupSettings(
        folder.toAbsolutePath().toString(),
        null,
        retention,
        earlier == null ? Map.of() : earlier.regions);
  }

  /** Tells one set of places from another, and has no keys in it. */
  public String place() {
    return new BackupPlace(folder, s3) + (regions.isEmpty() ? "" : " and " + regions);
  }

  /** The backup of the fleet with this id, to be read. Several fleets can share a place. */
  public Backup open(String fleet) {
    return open(fleet, (root, _) -> new FolderStore(root, null)).patient(new RealThreads());
  }

  /** {@code inFolder} also gets a suffix that tells the places apart. */
  private Backup open(String fleet, BiFunction<Path, String, BlobStore> inFolder) {
    Map<String, BlobStore> ofRegions = new TreeMap<>();
    regions.forEach((region, place) ->
        ofRegions.put(region, place.open(root -> inFolder.apply(root, "-" + region))));
    BlobStore main = new BackupPlace(folder, s3).open(root -> inFolder.apply(root, ""));
    return new Backup(main, ofRegions, fleet, Duration.ofSeconds(retentionSeconds));
  }

  /**
   * The same, for its own nodes. Each place that is a folder is given to {@code onFolder}, and has
   * its note in a file whose name starts as {@code note} does.
   */
  public Backup openForNode(String fleet, Path note, Consumer<MountPoint> onFolder) {
    return open(
        fleet,
        (root, suffix) -> {
          MountPoint place = new MountPoint(root.resolve(fleet), Path.of(note + suffix));
          onFolder.accept(place);
          return new FolderStore(root, place);
        });
  }
}
