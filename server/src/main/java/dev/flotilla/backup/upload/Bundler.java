package dev.flotilla.backup.upload;

import com.google.common.collect.Maps;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Bundles;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.Section;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a host's {@link Bundles}, and deletes them again. Its shards hand their sections in at
 * about the same time. With each bundle, the shard whose entries have waited longest gets its turn
 * to settle them, so the requests do not grow with the shards. For any thread.
 */
final class Bundler {
  /** How long a bundle waits for more sections. Each uploader looks several times meanwhile. */
  private static final Duration LINGER = Duration.ofMillis(600);

  /** The same for the marks that follow a bundle, which all uploaders hand in as it is stored. */
  private static final Duration WITNESS_LINGER = Duration.ofMillis(100);

  /** A section, which keeps its bundle from being deleted. */
  static final class Hold {
    final Section section;
    final long bundle;

    /** Gives whether it is this shard's turn to settle. */
    final CompletableFuture<Boolean> stored = new CompletableFuture<>();

    /** The first bundle that has unsettled entries of the shard, or else past every number. */
    private final long waitingSince;

    private final boolean checksCatalog;
    private volatile boolean isReleased;

    private Hold(Section section, long bundle, long waitingSince, boolean checksCatalog) {
      this.section = section;
      this.bundle = bundle;
      this.waitingSince = section.hasEntries() ? Math.min(waitingSince, bundle) : waitingSince;
      this.checksCatalog = checksCatalog;
    }

    /** The section is settled, or a later one makes it needless, or it was never claimed. */
    void release() {
      isReleased = true;
    }
  }

  final long writer;
  private final Bundles bundles;
  private final Archive catalog;
  private final Threads threads;

  /** By number, the bundles that may be in the store. */
  private final NavigableMap<Long, List<Hold>> written = new TreeMap<>();

  private @Nullable List<Hold> open;
  private long number;

  /** The last bundle that was stored, or 0. */
  private volatile long lastStored;

  Bundler(long writer, Bundles bundles, Archive catalog, Threads threads) {
    this.writer = writer;
    this.bundles = bundles;
    this.catalog = catalog;
    this.threads = threads;
  }

  /** With {@code checksCatalog}, the section is refused if the catalog has a note of a fork. */
  Hold add(Section section, long waitingSince, boolean checksCatalog) {
    return add(section, waitingSince, checksCatalog, /* isWitness= */ false);
  }

  /** A mark for entries that have just been stored. It gets no turn. */
  Hold addWitness(Section mark) {
    return add(mark, Long.MAX_VALUE, /* checksCatalog= */ false, /* isWitness= */ true);
  }

  private synchronized Hold add(
      Section section, long waitingSince, boolean checksCatalog, boolean isWitness) {
    if (open == null) {
      open = new ArrayList<>();
      long own = ++number;
      List<Hold> holds = open;
      threads.execute(() -> write(own, holds, isWitness));
    }
    open.add(new Hold(section, number, waitingSince, checksCatalog));
    return open.getLast();
  }

  /** Leaves a bundle to the sweep, since a section of it could not be settled. */
  synchronized void abandon(Hold hold) {
    if (!hold.isReleased) {
      written.remove(hold.bundle);
    }
  }

  /** Deletes the bundles that nothing holds. It blocks. */
  void tidy() {
    bundles.delete(writer, takeReleased());
  }

  private synchronized List<Long> takeReleased() {
    List<Long> released =
        written.entrySet().stream()
            .filter(it -> it.getValue().stream().allMatch(hold -> hold.isReleased))
            .map(it -> it.getKey())
            .toList();
    released.forEach(written::remove);
    return released;
  }

  private void write(long own, List<Hold> holds, boolean isWitness) {
    threads.sleep(isWitness ? WITNESS_LINGER : LINGER);
    close(own, holds);
    var _ =
        CompletableFuture.runAsync(() -> put(own, holds, isWitness), Runnable::run)
            .whenComplete((_, thrown) -> {
              Hold first =
                  holds.stream().min(Comparator.comparingLong(it -> it.waitingSince)).orElseThrow();
              for (Hold hold : holds) {
                var _ =
                    thrown == null
                        ? hold.stored.complete(hold == first && hold.waitingSince <= own)
                        : hold.stored.completeExceptionally(thrown);
              }
            });
  }

  private synchronized void close(long own, List<Hold> holds) {
    open = null;
    written.put(own, holds);
  }

  /** A bundle is worth nothing in a store that lacks the one before it. */
  private void put(long own, List<Hold> holds, boolean isWitness) {
    if (holds.stream().anyMatch(it -> it.checksCatalog) && !catalog.forks().isEmpty()) {
      throw Code.CONFLICT.because("the backup of the catalog has a later history than the fleet");
    }
    bundles.put(writer, own, holds.stream().map(it -> it.section).toList());
    if (isWitness && holds.stream().noneMatch(it -> it.section.hasEntries())) {
      return; // That one was stored a moment ago.
    }
    long before = lastStored;
    lastStored = own;
    if (isKept(before) && !bundles.has(writer, before) && isKept(before)) {
      throw Code.UNAVAILABLE.because("the store has lost objects of it");
    }
  }

  /** Whether the store lacks a bundle that is still needed. It blocks. */
  boolean hasLostAny() {
    return hasLostAny(() -> bundles.numbersOf(writer));
  }

  /** The same, by another listing of its bundles' numbers. */
  boolean hasLostAny(Supplier<Set<Long>> listing) {
    List<Long> held = held();
    Set<Long> stored = listing.get();
    return held.stream().anyMatch(it -> !stored.contains(it) && isKept(it));
  }

  /** The bundles that have been stored, and are not to be deleted yet. */
  private synchronized List<Long> held() {
    return List.copyOf(Maps.filterValues(written, Bundler::isStored).keySet());
  }

  private static boolean isStored(List<Hold> holds) {
    return holds.getFirst().stored.state() == Future.State.SUCCESS;
  }

  private synchronized boolean isKept(long bundle) {
    return written.containsKey(bundle);
  }
}
