package dev.flotilla.backup.archive;

import com.google.common.collect.Maps;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.blob.PatientStore;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Release;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * One fleet's backup: an {@link Archive} of its catalog, and one of each shard.
 *
 * @param store the main place, which has the catalog
 * @param regions the places of the regions that have their own
 * @param level the level at which objects are written
 */
public record Backup(
    BlobStore store,
    Map<String, BlobStore> regions,
    String fleet,
    Duration retention,
    IntSupplier level) {
  static final String CATALOG = "catalog";

  public Backup(BlobStore store, Map<String, BlobStore> regions, String fleet, Duration retention) {
    this(store, regions, fleet, retention, () -> Release.FIRST_LEVEL);
  }

  public Backup(BlobStore store, String fleet, Duration retention) {
    this(store, Map.of(), fleet, retention);
  }

  public Backup writtenAt(IntSupplier fleetsLevel) {
    return new Backup(store, regions, fleet, retention, fleetsLevel);
  }

  /** The same, for one long job that reads it. See {@link PatientStore}. */
  public Backup patient(Threads threads) {
    return new Backup(
        PatientStore.of(store, threads),
        new TreeMap<>(Maps.transformValues(regions, it -> PatientStore.of(it, threads))),
        fleet,
        retention,
        level);
  }

  /** See {@link BlobStore#warning}. */
  public List<String> warnings() {
    return Stream.concat(Stream.of(store), regions.values().stream())
        .flatMap(it -> it.warning().stream())
        .toList();
  }

  public Archive catalog() {
    return new Archive(store, fleet + "/" + CATALOG, "the catalog", level);
  }

  /** Whether the store answers, and has something of this fleet. */
  public boolean isInReach() {
    try {
      return catalog().isBegun();
    } catch (Failure _) {
      return false;
    }
  }

  /** The archive that has the shard's latest state. For any other, see {@link #placesOf}. */
  public Archive shard(int shard) {
    return placesOf(shard).latest();
  }

  /** A shard's latest archive, or the catalog's. */
  public Archive log(int number) {
    return number == BackupCalls.CATALOG_LOG ? catalog() : shard(number);
  }

  /** The markers in the place that a region uploads to. */
  public ReplacedShards replacedIn(String region) {
    return new ReplacedShards(regions.getOrDefault(region, store), fleet);
  }

  /** The bundles in the place that a region uploads to. */
  public Bundles bundlesIn(String region) {
    return new Bundles(regions.getOrDefault(region, store), fleet, level);
  }

  public ShardPlaces placesOf(int shard) {
    return new ShardPlaces(this, shard);
  }
}
