package dev.flotilla.raft.log;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog.Tail;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.LogStart;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log, with what Raft asks of it at hand: the term and the membership at each index.
 * Always {@code base <= applied <= commit <= last}.
 */
public final class Log {
  private final int shard;
  private final Store store;
  private final int segmentBytes;
  private final byte[] startKey;
  private final byte[] appliedKey;
  private final Entries entries;

  /** Each term and each membership, by the index where it starts. Both start at the base. */
  private final Stretches<Long> terms = new Stretches<>();

  private final Stretches<Membership> memberships = new Stretches<>();

  /** Milestones for measuring the log. About a segment's bytes lie between two of them. */
  private final NavigableSet<Long> segmentEnds = new TreeSet<>();

  private long openSegmentBytes;
  private Position base;

  /** The base has moved with the applied index, and is stored at the next checkpoint. */
  private boolean wasTruncated;

  /** The log has begun anew, which must be logged at once. */
  private boolean wasReplaced;

  private long applied;
  private long commit;

  /** {@code tail} is what the store's log had of this shard. */
  public Log(int shard, Store store, @Nullable Tail tail, Entries.Budget budget, int segmentBytes) {
    this.shard = shard;
    this.store = store;
    this.segmentBytes = segmentBytes;
    this.startKey = RaftKeys.start(shard);
    this.appliedKey = RaftKeys.applied(shard);
    LogStart start =
        requireNonNullElse(
            Records.get(store, Space.LOG, startKey, LogStart.parser()),
            LogStart.getDefaultInstance());
    this.base = start.getBase();
    terms.put(base.getIndex(), base.getTerm());
    memberships.put(base.getIndex(), start.getMembership());
    long last = base.getIndex();
    try (View.Scan scan =
        store.scan(
            Space.LOG, RaftKeys.entry(shard, last + 1), RaftKeys.entry(shard, Long.MAX_VALUE))) {
      while (scan.next()) {
        note(++last, new Entry(unsafeWrap(scan.value())));
      }
    }
    this.entries = new Entries(shard, store, budget, base.getIndex(), last);
    if (tail != null) {
      checkState(tail.firstIndex() <= last + 1, "the log of shard %s has a gap", shard);
      while (last + 1 - tail.firstIndex() < tail.entries().size()) {
        Entry entry = new Entry(tail.entries().get((int) (++last - tail.firstIndex())));
        entries.recover(entry, tail.position());
        note(last, entry);
      }
    }
    byte[] stored = store.get(Space.LOG, appliedKey);
    this.applied = stored == null ? 0 : Longs.fromByteArray(stored);
    this.commit = Math.max(applied, provenCommit());
    checkState(base.getIndex() <= applied && applied <= last, "shard %s lost entries", shard);
  }

  public Position base() {
    return base;
  }

  public long applied() {
    return applied;
  }

  public long commit() {
    return commit;
  }

  public long lastIndex() {
    return entries.lastIndex();
  }

  public long lastTerm() {
    return termAt(lastIndex());
  }

  public Position last() {
    return positionAt(lastIndex());
  }

  public Position positionAt(long index) {
    return Positions.of(termAt(index), index);
  }

  /** The membership in force, which may not be committed. */
  public Membership membership() {
    return membershipAt(lastIndex());
  }

  public Membership committedMembership() {
    return membershipAt(commit);
  }

  public Membership membershipAt(long index) {
    return memberships.at(index);
  }

  /** Whether this log has a leader's entry, or had it before it was truncated. */
  public boolean has(long term, long index) {
    if (index < base.getIndex()) {
      return term <= base.getTerm();
    }
    return index <= lastIndex() && termAt(index) == term;
  }

  public boolean has(Position position) {
    return has(position.getTerm(), position.getIndex());
  }

  /**
   * The last entry that this log may share with one that has {@code other}, or {@link
   * Positions#NONE} if that is before the base. It skips a whole term at a time.
   */
  public Position lastPossibleMatch(Position other) {
    long index = Math.min(other.getIndex(), lastIndex());
    for (Map.Entry<Long, Long> run :
        terms.byStart().headMap(index, true).descendingMap().entrySet()) {
      if (run.getValue() <= other.getTerm()) {
        return Positions.of(run.getValue(), index);
      }
      index = run.getKey() - 1;
    }
    return Positions.NONE;
  }

  public int segmentsAfter(long index) {
    return segmentEnds.tailSet(index, false).size();
  }

  /** Whether a segment ends among the entries that are still to be applied. */
  public boolean hasUnappliedSegment() {
    return !segmentEnds.isEmpty() && segmentEnds.last() > applied();
  }

  /** At least one entry, unless {@code first} is past {@code last}. */
  public List<Entry> read(long first, long last, int maxBytes) {
    return entries.read(first, last, maxBytes);
  }

  public Entry entryAt(long index) {
    return read(index, index, 1).getFirst();
  }

  /** The id is in the entry that opened the term, and in the state once that has been applied. */
  public long termIdAt(long index) {
    Long first = terms.byStart().floorKey(index);
    if (first == null || first <= applied) {
      return Terms.idAt(store, shard, index);
    }
    Entry entry = entryAt(first);
    return entry.isOpening() ? entry.opening().getId() : Terms.NO_ID;
  }

  public void append(Entry entry) {
    entries.add(entry);
    note(lastIndex(), entry);
  }

  public void deleteFrom(long index) {
    checkState(index > commit, "a committed entry would be deleted");
    entries.deleteFrom(index);
    terms.dropFrom(index);
    memberships.dropFrom(index);
    segmentEnds.tailSet(index, true).clear();
  }

  public void commitTo(long index) {
    checkState(index <= lastIndex(), "shard %s would commit an entry that it lacks", shard);
    commit = Math.max(commit, index);
  }

  /** Records, in the batch that holds its changes, that the next entry has been applied. */
  public void markApplied(Batch batch) {
    checkState(applied < commit, "shard %s would apply an entry that is not committed", shard);
    batch.put(Space.LOG, appliedKey, Longs.toByteArray(++applied));
  }

  /** Deletes the entries up to {@code index}, as far as they are applied. */
  public void truncate(long index) {
    long end = Math.min(index, applied);
    if (end > base.getIndex()) {
      moveBase(end);
      wasTruncated = true;
    }
  }

  /** Continues from a snapshot. Later entries stay if they follow on from it. */
  public void restore(Position position, Membership membership) {
    checkState(position.getIndex() >= base.getIndex(), "the snapshot is older than the log");
    if (has(position)) {
      moveBase(position.getIndex());
      skipTo(position.getIndex());
    } else {
      reset(position, membership);
    }
  }

  /** Continues from a snapshot at an entry that it has, and keeps the entries before that. */
  public void skipTo(long index) {
    wasReplaced = true;
    applied = index;
    commitTo(applied);
  }

  /** Deletes every entry, and starts again after {@code position}. */
  public void reset(Position position, Membership membership) {
    entries.reset(position.getIndex() + 1);
    terms.clear();
    terms.put(position.getIndex(), position.getTerm());
    memberships.clear();
    memberships.put(position.getIndex(), membership);
    segmentEnds.clear();
    openSegmentBytes = 0;
    base = position;
    wasReplaced = true;
    applied = position.getIndex();
    commit = applied;
  }

  public boolean hasUnwritten() {
    return entries.hasUnwritten();
  }

  public boolean isMemoryTight() {
    return entries.isMemoryTight();
  }

  public boolean isBackedUp() {
    return entries.isBackedUp();
  }

  public Store.Room room() {
    return entries.room();
  }

  public boolean isDiskTight() {
    return entries.isDiskTight();
  }

  /** Whether the entry would be read from the store's tables. */
  public boolean isSpilled(long index) {
    return entries.isSpilled(index);
  }

  public boolean shouldSpill() {
    return entries.shouldSpill();
  }

  /** See {@link Entries#spill}. */
  public void spill(int maxBytes) {
    entries.spill(maxBytes);
  }

  /** Logs the new entries, and adds other changes to the batch. Returns whether there were any. */
  public boolean writeTo(Batch batch) {
    boolean wrote = entries.writeTo(batch);
    if (!wasReplaced) {
      return wrote;
    }
    wasReplaced = false;
    batch.put(Space.LOG, appliedKey, Longs.toByteArray(applied));
    putStart(batch);
    return true;
  }

  /** Adds the log's start, and returns the position in the store's log that it still needs. */
  public long prepareCheckpoint(Batch batch) {
    if (wasTruncated) {
      wasTruncated = false;
      putStart(batch);
    }
    entries.deleteSpilled(base.getIndex(), batch);
    return entries.oldestPosition();
  }

  /**
   * A leader appends a membership only once the one before it is committed. An heir does not wait
   * for that, so the membership that begins an era proves nothing.
   */
  private long provenCommit() {
    return memberships.byStart().descendingKeySet().stream()
        .dropWhile(index -> HardState.beginsEra(termAt(index)))
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  private void putStart(Batch batch) {
    LogStart.Builder start =
        LogStart.newBuilder().setBase(base).setMembership(membershipAt(base.getIndex()));
    batch.put(Space.LOG, startKey, start.build().toByteArray());
  }

  private long termAt(long index) {
    return terms.at(index);
  }

  private void note(long index, Entry entry) {
    if (entry.term != termAt(index)) {
      checkState(entry.term > termAt(index), "the terms in the log of shard %s would fall", shard);
      terms.put(index, entry.term);
    }
    if (entry.isMembership()) {
      memberships.put(index, entry.membership());
    }
    openSegmentBytes += entry.weight();
    if (openSegmentBytes >= segmentBytes) {
      segmentEnds.add(index);
      openSegmentBytes = 0;
    }
  }

  private void moveBase(long index) {
    entries.release(index);
    base = positionAt(index);
    terms.put(index, base.getTerm());
    terms.dropBefore(index);
    memberships.put(index, membershipAt(index));
    memberships.dropBefore(index);
    segmentEnds.headSet(index, true).clear();
  }
}
