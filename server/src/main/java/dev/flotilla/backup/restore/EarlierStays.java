package dev.flotilla.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Maps;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.PlacedSnapshot;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.catalog.Changes;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.View;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds databases that a shard's backup lacks in the backups of the shards that they moved from. It
 * replays each of those into a scratch store, and goes back over as many moves as it must.
 *
 * <p>An older state must not pass for the last. So it takes either the copy that a move froze, or
 * the word of a backup that reaches as far as the one that is being restored.
 */
final class EarlierStays {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierStays.class);
  private static final Duration POLL = Duration.ofMillis(500);

  /**
   * One database as another shard's backup last has it. It can be read only while it is given out.
   *
   * @param moving the database as its last move began
   */
  record Copy(Database moving, View store, ShardState state, ObjectRecord record) {}

  /** A database is looked for at {@code route}, which it left for {@code next}. */
  private record Search(Database moving, Route route, Route next) {
    boolean isEndedIn(ObjectRecord record) {
      return ObjectRecords.isFrozen(record) && record.getDeparture().getDestination().equals(next);
    }
  }

  private final Backup backup;
  private final Path tempDir;
  private final long restoredAsOfMillis;
  private final Consumer<Copy> onFound;
  private final List<Search> notArrived = new ArrayList<>();

  EarlierStays(Backup backup, Path tempDir, long restoredAsOfMillis, Consumer<Copy> onFound) {
    this.backup = backup;
    this.tempDir = tempDir;
    this.restoredAsOfMillis = restoredAsOfMillis;
    this.onFound = onFound;
  }

  /** Gives the sources that are still up the promised time to upload what they had by now. */
  void awaitSources(List<Database> moves, long nowMillis, Threads threads) {
    Set<Integer> behind = new HashSet<>();
    moves.forEach(move -> behind.add(move.getRoute().getShard()));
    for (long polls = Chain.MAX_LAG.dividedBy(POLL); polls > 0 && !behind.isEmpty(); polls--) {
      threads.sleep(POLL);
      behind.removeIf(shard ->
          backup
              .shard(shard)
              .listFromNewest()
              .fromNewest()
              .filter(it -> it.completeMillis() >= nowMillis)
              .isPresent());
    }
  }

  /** Takes each database as the entry that started its last move has it. */
  void find(List<Database> moves) {
    List<Search> searches =
        moves.stream().map(it -> new Search(it, it.getRoute(), it.getMovingTo())).toList();
    while (!searches.isEmpty()) {
      searches.stream()
          .collect(groupingBy(it -> it.route().getShard()))
          .forEach((shard, there) -> unlessDamaged(() -> search(shard, there)));
      searches = oneMoveEarlier();
    }
  }

  private List<Search> oneMoveEarlier() {
    Map<Route, Search> byRoute = byRoute(notArrived);
    notArrived.clear();
    List<Search> earlier = new ArrayList<>();
    unlessDamaged(() ->
        new CatalogHistory(backup.catalog())
            .sourcesOf(byRoute.keySet())
            .forEach((route, source) ->
                earlier.add(
                    new Search(requireNonNull(byRoute.get(route)).moving(), source, route))));
    return earlier;
  }

  /** A snapshot from after a stay shows nothing of it, so the one before is tried. */
  private void search(int shard, List<Search> searches) {
    Map<Route, Search> open = byRoute(searches);
    var _ = backup.placesOf(shard).snapshots().anyMatch(it -> settlesAll(shard, it, open));
  }

  private boolean settlesAll(int shard, PlacedSnapshot snapshot, Map<Route, Search> open) {
    try (ScratchStore store = ScratchStore.in(tempDir)) {
      replay(shard, snapshot.chain(), store, open);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return open.isEmpty();
  }

  /** Takes the searches that this chain settles out of {@code open}. */
  private void replay(int number, Chain chain, ScratchStore store, Map<Route, Search> open) {
    ShardReplay shard = ShardReplay.fromSnapshotOf(chain, store, number);
    chain
        .archive()
        .entries(chain)
        .takeWhile(_ -> !open.isEmpty())
        .map(it -> new Archive.Logged(it.index(), Restoration.commandOf(it.bytes())))
        .filter(command -> !command.bytes().isEmpty())
        .forEachOrdered(command -> {
          takeIfFrozen(
              Changes.ending(ShardReplay.feedEntryOf(command.bytes())), open, store, shard);
          shard.apply(command.index(), command.bytes());
        });
    List.copyOf(open.keySet()).forEach(route -> takeIfFrozen(route, open, store, shard));
    open.values().removeIf(search -> settleAtEnd(search, chain, store, shard));
  }

  private void takeIfFrozen(Route route, Map<Route, Search> open, View store, ShardReplay shard) {
    Search search = open.get(route);
    if (search != null) {
      shard
          .state
          .records
          .find(route)
          .filter(search::isEndedIn)
          .ifPresent(record -> {
            open.remove(route);
            onFound.accept(new Copy(search.moving(), store, shard.state, record));
          });
    }
  }

  /** False if the stay was over before the chain's end. */
  private boolean settleAtEnd(Search search, Chain chain, View store, ShardReplay shard) {
    long sequence = search.route().getSequence();
    ObjectRecord record =
        shard.state.records.get(sequence).orElse(ObjectRecord.getDefaultInstance());
    if (!record.hasVolume() && !record.hasArrival() && shard.cursor() >= sequence) {
      return false;
    }
    if (chain.completeMillis() < restoredAsOfMillis - Chain.MAX_LAG.toMillis()) {
      LOG.warn(
          "A database stays lost, since the backup of {} ends at {}",
          chain.archive().title(),
          chain.completeAsOf());
    } else if (record.hasVolume()) {
      onFound.accept(new Copy(search.moving(), store, shard.state, record));
    } else {
      notArrived.add(search);
    }
    return true;
  }

  private static Map<Route, Search> byRoute(List<Search> searches) {
    return new LinkedHashMap<>(Maps.uniqueIndex(searches, Search::route));
  }

  /** Damage to another log's backup must not keep this shard from being restored. */
  private static void unlessDamaged(Runnable reading) {
    try {
      reading.run();
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      LOG.warn("Databases that had just moved may stay lost: {}", failure.getMessage());
    }
  }
}
