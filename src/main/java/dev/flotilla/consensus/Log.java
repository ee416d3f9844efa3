package dev.flotilla.consensus;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.ReplicaRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One replica's log, with what Raft asks of it at hand: the term and the membership at each index.
 * Always {@code base <= applied <= commit <= last}.
 */
final class Log {
  private final int segmentBytes;
  private final byte[] appliedKey;
  private final Entries entries;

  /** Each term and each membership, by the index where it starts. Both start at the base. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

  /** The indexes at which the log may be cut. About a segment's bytes lie between two of them. */
  private final NavigableSet<Long> segmentEnds = new TreeSet<>();

  private long openSegmentBytes;
  private Position base;
  private boolean baseMoved;
  private long applied;
  private long commit;

  Log(int shard, ReplicaRecord record, View disk, Entries.Budget budget, int segmentBytes) {
    this.segmentBytes = segmentBytes;
    this.appliedKey = Keys.applied(shard);
    this.base = record.getBase();
    terms.put(base.getIndex(), base.getTerm());
    memberships.put(base.getIndex(), record.getMembership());
    long last = base.getIndex();
    try (View.Scan scan =
        disk.scan(Space.LOG, Keys.entry(shard, last + 1), Keys.entry(shard, Long.MAX_VALUE))) {
      while (scan.next()) {
        note(++last, Records.parse(LogEntry.parser(), scan.value()));
      }
    }
    this.entries = new Entries(shard, disk, budget, last);
    byte[] stored = disk.get(Space.LOG, appliedKey);
    this.applied = stored == null ? 0 : Longs.fromByteArray(stored);
    // A leader appends a membership only once the one before it is committed.
    Long proven = memberships.lowerKey(memberships.lastKey());
    this.commit = proven == null ? applied : Math.max(applied, proven);
    checkState(base.getIndex() <= applied && applied <= last, "shard %s lost entries", shard);
  }

  Position base() {
    return base;
  }

  long applied() {
    return applied;
  }

  long commit() {
    return commit;
  }

  long lastIndex() {
    return entries.lastIndex();
  }

  Position last() {
    return positionAt(lastIndex());
  }

  Position positionAt(long index) {
    return Positions.of(termAt(index), index);
  }

  /** The membership in force, which may not be committed. */
  Membership membership() {
    return membershipAt(lastIndex());
  }

  Membership committedMembership() {
    return membershipAt(commit);
  }

  Membership membershipAt(long index) {
    return requireNonNull(memberships.floorEntry(index)).getValue();
  }

  /** Whether this log has a leader's entry, or had it before it was truncated. */
  boolean has(long term, long index) {
    if (index < base.getIndex()) {
      return term <= base.getTerm();
    }
    return index <= lastIndex() && termAt(index) == term;
  }

  boolean has(Position position) {
    return has(position.getTerm(), position.getIndex());
  }

  /**
   * The last entry that this log may share with one that has {@code other}, or {@link
   * Positions#NONE} if that is before the base. It skips a whole term at a time.
   */
  Position lastPossibleMatch(Position other) {
    long index = Math.min(other.getIndex(), lastIndex());
    for (Map.Entry<Long, Long> run : terms.headMap(index, true).descendingMap().entrySet()) {
      if (run.getValue() <= other.getTerm()) {
        return Positions.of(run.getValue(), index);
      }
      index = run.getKey() - 1;
    }
    return Positions.NONE;
  }

  int segmentsAfter(long index) {
    return segmentEnds.tailSet(index, false).size();
  }

  /** At least one entry, unless {@code first} is past {@code last}. */
  List<LogEntry> read(long first, long last, int maxBytes) {
    return entries.read(first, last, maxBytes);
  }

  void append(LogEntry entry) {
    entries.add(entry);
    note(lastIndex(), entry);
  }

  void deleteFrom(long index) {
    checkState(index > commit, "a committed entry would be deleted");
    entries.deleteSuffix(index, index);
    terms.tailMap(index, true).clear();
    memberships.tailMap(index, true).clear();
    segmentEnds.tailSet(index, true).clear();
  }

  void commitTo(long index) {
    commit = Math.max(commit, index);
  }

  /** Records, in the batch that holds its changes, that the next entry has been applied. */
  void markApplied(Batch batch) {
    batch.put(Space.LOG, appliedKey, Longs.toByteArray(++applied));
  }

  /** Deletes the whole segments that are applied and end at or before {@code index}. */
  void truncate(long index) {
    Long end = segmentEnds.floor(Math.min(index, applied));
    if (end != null) {
      moveBase(end);
    }
  }

  /** Continues from a snapshot. Later entries stay if they follow on from it. */
  void restore(Position position, Membership membership) {
    checkState(position.getIndex() >= base.getIndex(), "the snapshot is older than the log");
    if (has(position)) {
      moveBase(position.getIndex());
      applied = position.getIndex();
      commitTo(applied);
    } else {
      reset(position, membership);
    }
  }

  /** Deletes every entry, and starts again after {@code position}. */
  void reset(Position position, Membership membership) {
    entries.deleteSuffix(base.getIndex() + 1, position.getIndex() + 1);
    terms.clear();
    terms.put(position.getIndex(), position.getTerm());
    memberships.clear();
    memberships.put(position.getIndex(), membership);
    segmentEnds.clear();
    openSegmentBytes = 0;
    base = position;
    baseMoved = true;
    applied = position.getIndex();
    commit = applied;
  }

  /** See {@link Entries#release}. */
  void release(long index) {
    entries.release(Math.min(index, applied));
  }

  /** Returns whether the base has moved, so that the replica's record must be in the batch too. */
  boolean writeTo(Batch batch) {
    entries.writeTo(batch);
    if (!baseMoved) {
      return false;
    }
    baseMoved = false;
    batch.put(Space.LOG, appliedKey, Longs.toByteArray(applied));
    return true;
  }

  private long termAt(long index) {
    return requireNonNull(terms.floorEntry(index)).getValue();
  }

  private void note(long index, LogEntry entry) {
    if (entry.getTerm() != termAt(index)) {
      terms.put(index, entry.getTerm());
    }
    if (entry.hasMembership()) {
      memberships.put(index, entry.getMembership());
    }
    openSegmentBytes += Entries.weight(entry);
    if (openSegmentBytes >= segmentBytes) {
      segmentEnds.add(index);
      openSegmentBytes = 0;
    }
  }

  private void moveBase(long index) {
    if (index > base.getIndex()) {
      entries.deletePrefix(base.getIndex() + 1, index);
    }
    base = positionAt(index);
    baseMoved = true;
    terms.put(index, base.getTerm());
    terms.headMap(index, false).clear();
    memberships.put(index, membershipAt(index));
    memberships.headMap(index, false).clear();
    segmentEnds.headSet(index, true).clear();
  }
}
