package dev.flotilla.backup.archive;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every object that a restore could need, and checks it. It restores nothing. */
public final class Verifier {
  private static final int AT_ONCE = 4;

  /** The promised lag, and as much again for a failover and for clocks. */
  private static final Duration LEFT_BEHIND = Chain.MAX_LAG.multipliedBy(2);

  /**
   * What the backup holds of one log.
   *
   * @param from the oldest moment that can be restored, unless there is none
   * @param lastChange when the last entry was backed up
   * @param gaps stretches that were never backed up, which no later restore needs
   * @param faults what is damaged or missing
   */
  public record Report(
      String log,
      @Nullable String from,
      @Nullable String lastChange,
      long objects,
      long bytes,
      List<String> gaps,
      List<String> faults) {}

  private final Archive archive;

  /** A log that does not reach this time has been left behind by the catalog's. */
  private final long dueMillis;

  private final List<String> gaps = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private final Set<Record> sound = new HashSet<>();
  private @Nullable String lastChange;
  private long objects;
  private long bytes;

  private Verifier(Archive archive, long dueMillis) {
    this.archive = archive;
    this.dueMillis = dueMillis;
  }

  /** The catalog's report comes first. The shards are those that its backup names. */
  public static List<Report> verify(Backup backup) {
    Verifier catalog = new Verifier(backup.catalog(), 0);
    List<Verifier> shards = new ArrayList<>();
    catalog.check(() -> {
      Archive archive = backup.catalog();
      long reached = archive.chainFrom(archive.requireSnapshots().getLast()).completeMillis();
      for (int shard : new CatalogHistory(archive).shards()) {
        shards.add(new Verifier(backup.shard(shard), reached - LEFT_BEHIND.toMillis()));
      }
    });
    return Stream.concat(Stream.of(catalog), shards.stream())
        .gather(Gatherers.mapConcurrent(AT_ONCE, Verifier::run))
        .toList();
  }

  /** The retention deletes the oldest objects meanwhile, and then what is left is judged again. */
  private Report run() {
    List<String> earlierFaults = List.copyOf(faults);
    while (true) {
      List<Point> snapshots = new ArrayList<>();
      check(() -> snapshots.addAll(archive.requireSnapshots()));
      if (snapshots.isEmpty()) {
        return new Report(archive.title(), null, null, 0, 0, gaps, faults);
      }
      Point oldest = snapshots.getFirst();
      check(() -> judgeFrom(oldest));
      if (archive.has(oldest)) {
        return new Report(
            archive.title(), oldest.time().toString(), lastChange, objects, bytes, gaps, faults);
      }
      faults.retainAll(earlierFaults);
      gaps.clear();
    }
  }

  private void judgeFrom(Point oldest) {
    Chain.Listing listing = archive.listFrom(oldest);
    listing.snapshots().forEach(snapshot -> checkOnce(snapshot, () -> read(snapshot)));
    listing.log().forEach(segment -> checkOnce(segment, () -> read(segment)));
    Chain chain = listing.from(oldest);
    for (Point snapshot : listing.snapshots()) {
      if (snapshot.isAfter(chain.end().position())) {
        Chain next = listing.from(snapshot);
        if (!chain.isAboutToReach(snapshot) || next.completeMillis() > snapshot.timeMillis()) {
          gaps.add("from " + chain.completeAsOf() + " to " + snapshot.time());
        }
        chain = next;
      }
    }
    lastChange = chain.end().time().toString();
    chain.checkIsLatest();
    chain.checkReaches(dueMillis);
  }

  private void checkOnce(Record object, Runnable reading) {
    if (!sound.contains(object)) {
      check(() -> {
        reading.run();
        sound.add(object);
      });
    }
  }

  private void read(Point snapshot) {
    objects += 1 + archive.parts(snapshot).mapToLong(_ -> 1).sum();
    bytes += archive.manifest(snapshot).getBytes();
  }

  private void read(Segment segment) {
    var _ = archive.entries(segment);
    objects++;
    bytes += segment.bytes();
  }

  /** A store that does not answer says nothing about the backup, so that ends the run. */
  private void check(Runnable reading) {
    try {
      reading.run();
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      if (!faults.contains(failure.getMessage())) {
        faults.add(failure.getMessage());
      }
    }
  }
}
