package dev.flotilla.host.move;

import com.google.common.collect.ImmutableSortedSet;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.LayerCopy;
import dev.flotilla.wire.move.Progress;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.WriteKey;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a departing database has committed lately, so that a round of its copy costs what has
 * changed and not what it holds. It is only in the leader's memory. A round that starts before what
 * it knows looks at everything.
 */
final class Backlog {
  private static final int MAX_ITEMS = 100_000;

  /** The only pages and, if they are known, idempotency keys that a round can have anything of. */
  record Changed(NavigableSet<Integer> pages, Optional<NavigableSet<String>> keys) {}

  /** Random, and not 0. */
  final long id;

  /** Each with the last version that wrote it. */
  private final TreeMap<Integer, Long> pages = new TreeMap<>();

  private final TreeMap<String, Long> keys = new TreeMap<>();

  /** Every commit above this version is here. */
  private long wholeAfter;

  /** Some of the staged parts are not here. That matters only if their commit is ever finished. */
  private boolean lacksParts;

  /** The version that the latest round goes through, and the cost of the commits since. */
  private long roundThrough = -1;

  private long bytes;
  private long stagedBytes;

  Backlog(long id, Volume volume) {
    this.id = id;
    this.wholeAfter = volume.getHead().getVersion();
    this.lacksParts = volume.getStagedParts() > 0;
  }

  void add(CommitEntry commit) {
    long version = commit.version();
    lacksParts &= commit.part() > 0;
    commit.forEachPage(page -> pages.put(page, version));
    stagedBytes += LayerCopy.costOf(commit);
    if (commit.isKeyed()) {
      Receipt receipt = Receipts.of(commit);
      Stream.of(receipt.getKey(), receipt.getStream())
          .filter(key -> !key.isEmpty())
          .forEach(key -> keys.put(key, version));
      for (WriteKey earlier : receipt.getEarlierList()) {
        keys.put(earlier.getKey(), version);
        stagedBytes += LayerCopy.costOf(earlier);
      }
      stagedBytes += LayerCopy.costOf(receipt);
    }
    if (pages.size() + keys.size() > MAX_ITEMS) {
      forgetThrough(version - 1);
      pages.clear();
      keys.clear();
      lacksParts = true;
    }
    if (!commit.hasMore()) {
      bytes += stagedBytes;
      stagedBytes = 0;
      if (lacksParts) {
        forgetThrough(version);
      }
    }
  }

  /** An answer that is logged by itself has no version, so it counts as part of the next. */
  void add(Receipt late, long headVersion) {
    keys.put(late.getKey(), headVersion + 1);
    bytes += LayerCopy.costOf(late);
  }

  void onRound(Progress round) {
    roundThrough = round.getThrough().getVersion();
    bytes = 0;
    if (round.hasAfter()) {
      forgetThrough(round.getAfter().getVersion());
    }
  }

  /** Whether the round after {@code progress} is known to take no more than this many bytes. */
  boolean isWithin(long limitBytes, Progress progress) {
    return covers(progress)
        && coversKeys(progress)
        && progress.getAfter().getVersion() == roundThrough
        && bytes <= limitBytes;
  }

  /** A copy, for another thread. */
  Optional<Changed> changedIn(Progress round) {
    return covers(round)
        ? Optional.of(
            new Changed(
                ImmutableSortedSet.copyOfSorted(pages.navigableKeySet()),
                coversKeys(round)
                    ? Optional.of(ImmutableSortedSet.copyOfSorted(keys.navigableKeySet()))
                    : Optional.empty()))
        : Optional.empty();
  }

  private boolean covers(Progress round) {
    return round.hasAfter() && round.getAfter().getVersion() >= wholeAfter;
  }

  /** No version tells of an answer that an earlier leader logged after the last round began. */
  private boolean coversKeys(Progress round) {
    return round.getLastBacklog() == id;
  }

  private void forgetThrough(long version) {
    wholeAfter = Math.max(wholeAfter, version);
    pages.values().removeIf(written -> written <= version);
    keys.values().removeIf(written -> written <= version);
  }
}
