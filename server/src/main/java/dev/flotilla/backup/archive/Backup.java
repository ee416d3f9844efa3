package dev.flotilla.backup.archive;

import com.google.common.collect.Maps;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.blob.PatientStore;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Release;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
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
    IntSupplier level,
    PlaceSearch search) {
  static final String CATALOG = "catalog";

  public Backup(BlobStore store, Map<String, BlobStore> regions, String fleet, Duration retention) {
    this(
        store,
        regions,
        fleet,
        retention,
        () -> Release.FIRST_LEVEL,
        new PlaceSearch(regions.keySet()));
  }

  public Backup(BlobStore store, String fleet, Duration retention) {
    this(store, Map.of(), fleet, retention);
  }

  public Backup writtenAt(IntSupplier fleetsLevel) {
    return new Backup(store, regions, fleet, retention, fleetsLevel, search);
  }

  /** The same, for one long job that reads it. See {@link PatientStore}. */
  public Backup patient(Threads threads) {
    return through(place -> PatientStore.forJob(place, threads, this::foldersNear));
  }

  /** The same, for a node's own work, which tells damage from an outage without waiting. */
  public Backup prompt(Threads threads) {
    return through(place -> PatientStore.forNode(place, threads, this::foldersNear));
  }

  private Backup through(UnaryOperator<BlobStore> reader) {
    return new Backup(
        reader.apply(store),
        new TreeMap<>(Maps.transformValues(regions, reader::apply)),
        fleet,
        retention,
        level,
        new PlaceSearch(search.regions()));
  }

  /** Marks come first, since they are tiny, and new enough to be in no cold storage. */
  private List<String> foldersNear(String folder) {
    String log = folder.substring(0, folder.lastIndexOf('/'));
    return List.of(
        log + Archive.MARKS, log + Archive.SNAPSHOTS, folder, catalog().root() + Archive.MARKS);
  }

  /** The same, for a reader that looks for shards with lost notes only in these regions' places. */
  public Backup searching(Collection<String> some) {
    List<String> named = some.stream().filter(regions::containsKey).toList();
    return new Backup(store, regions, fleet, retention, level, new PlaceSearch(named));
  }

  /** See {@link BlobStore#warning}. */
  public List<String> warnings() {
    return places().stream().flatMap(it -> it.warning().stream()).toList();
  }

  public List<BlobStore> places() {
    return Stream.concat(Stream.of(store), regions.values().stream()).toList();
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

  /** The same, for a reader that does without the places that do not answer now. */
  public Backup searchingWhatAnswers() {
    return searching(Maps.filterValues(regions, this::answers).keySet());
  }

  private boolean answers(BlobStore place) {
    try {
      var _ = place.has(fleet, "catalog");
      return true;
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

  public OwedRecoveries owedRecoveries() {
    return new OwedRecoveries(store, fleet);
  }

  public ShardPlaces placesOf(int shard) {
    return new ShardPlaces(this, shard);
  }
}
