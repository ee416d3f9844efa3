package dev.flotilla.host.read;

import com.google.protobuf.ByteString;
import dev.flotilla.limits.Charge;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.CommitEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hot database's last commits, as its log had them, from which its copies catch up. */
final class RecentCommits {
  /** A copy that is further behind starts over. */
  private static final int MAX_BYTES = 2 << 20;

  /** Less than this is part of what a hot database costs, and is kept even if room is short. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int COMMIT_BYTES = 64;

  private final Tenant tenant;
  private final FairPool pool;
  private final Charge charge;

  /** The commits' versions have no gap, and end with {@link #lastVersion}. */
  private final Deque<ByteString> commits = new ArrayDeque<>();

  private long lastVersion;

  RecentCommits(HeapPool heap, Tenant tenant) {
    this.tenant = tenant;
    this.pool = heap.childFor(HeapPool.Use.RECENT_COMMITS);
    this.charge = new Charge(tenant, BLOCK_BYTES, pool::overdraw);
  }

  void clear() {
    commits.clear();
    charge.set(0);
  }

  /** A commit in several parts is left out, so the copies start over after it. */
  void add(CommitEntry commit) {
    if (commit.hasMore()) {
      return;
    }
    if (commit.part() > 0 || commit.version() != lastVersion + 1) {
      clear();
    }
    lastVersion = commit.version();
    if (commit.part() == 0) {
      // The entry may be a view of a much larger buffer.
      commits.addLast(ByteString.copyFrom(commit.command().asReadOnlyByteBuffer(), commit.size()));
      charge.add(COMMIT_BYTES + commit.size());
    }
    while (charge.bytes() > MAX_BYTES
        || (charge.bytes() >= BLOCK_BYTES && !pool.hasRoomFor(tenant))) {
      charge.add(-(COMMIT_BYTES + commits.removeFirst().size()));
    }
  }

  /** The commits after one version and up to another. Null unless it has them all. */
  @Nullable List<ByteString> between(long after, long through) {
    if (after == through) {
      return List.of();
    }
    if (after > through || through > lastVersion || after < lastVersion - commits.size()) {
      return null;
    }
    List<ByteString> found = new ArrayList<>();
    Iterator<ByteString> newestFirst = commits.descendingIterator();
    for (long version = lastVersion; version > after; version--) {
      ByteString commit = newestFirst.next();
      if (version <= through) {
        found.add(commit);
      }
    }
    return found.reversed();
  }
}
