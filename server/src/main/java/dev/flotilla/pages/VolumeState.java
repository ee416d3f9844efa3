package dev.flotilla.pages;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.ClockDoubt;
import dev.flotilla.wire.pages.ClockJump;
import dev.flotilla.wire.pages.DateAnchor;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.SlowSpell;
import dev.flotilla.wire.pages.Volume;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Volume} that commits change in place, so that applying one parses and builds nothing.
 * {@link Volumes} makes the changes. It belongs to its shard's loop.
 */
public final class VolumeState {
  /** Leaders' clocks may differ by this much before it counts as a jump. */
  private static final long SKEW_MILLIS = 1_000;

  /** Eight to sixteen revisions. More would be rewritten with every checkpoint. */
  private static final int RECENT_BYTES = 128;

  // The head.
  private long version;
  private long timeMillis;
  private int pageCount;
  private int pagesInUse;
  private long historyBytes;

  private final Revision floor;
  private final boolean isBranch;
  private final boolean isLeased;
  private @Nullable ClockJump clockJump;
  private final List<SlowSpell> slowSpells;
  private final List<DateAnchor> dateAnchors;
  private final List<ClockDoubt> clockDoubts;
  private final List<Checkpoint> checkpoints;
  private int deleteCeiling;
  private int stagedParts;
  private long stagedHistoryBytes;

  /** {@link PackedRevisions} that end with the head, if there are any. */
  private byte[] recent;

  private int recentLength;

  public VolumeState(Volume volume) {
    Revision head = volume.getHead();
    this.version = head.getVersion();
    this.timeMillis = head.getTimeMillis();
    this.pageCount = head.getPageCount();
    this.pagesInUse = head.getPagesInUse();
    this.historyBytes = head.getHistoryBytes();
    this.floor = volume.getFloor();
    this.isBranch = volume.getIsBranch();
    this.isLeased = volume.getLeased();
    this.clockJump = volume.hasClockJump() ? volume.getClockJump() : null;
    this.slowSpells = volume.getSlowSpellsList();
    this.dateAnchors = volume.getDateAnchorsList();
    this.clockDoubts = volume.getClockDoubtsList();
    this.checkpoints = volume.getCheckpointsList();
    this.deleteCeiling = volume.getDeleteCeiling();
    this.stagedParts = volume.getStagedParts();
    this.stagedHistoryBytes = volume.getStagedHistoryBytes();
    this.recent = volume.getRecent().toByteArray();
    this.recentLength = recent.length;
  }

  public Volume toVolume() {
    Volume.Builder volume =
        Volume.newBuilder()
            .setHead(head())
            .setFloor(floor)
            .setIsBranch(isBranch)
            .setLeased(isLeased)
            .addAllSlowSpells(slowSpells)
            .addAllDateAnchors(dateAnchors)
            .addAllClockDoubts(clockDoubts)
            .addAllCheckpoints(checkpoints)
            .setDeleteCeiling(deleteCeiling)
            .setStagedParts(stagedParts)
            .setStagedHistoryBytes(stagedHistoryBytes)
            .setRecent(ByteString.copyFrom(recent, 0, recentLength));
    return (clockJump == null ? volume : volume.setClockJump(clockJump)).build();
  }

  /** The head's alone, without what checkpoints keep. */
  public long storageBytes() {
    return (long) pagesInUse * Page.BYTES;
  }

  /** See {@link History#bytes}. */
  public long historyBytes() {
    return historyBytes - floor.getHistoryBytes();
  }

  /** Whether the commit is the next thing that the volume can take. */
  public boolean isContinuedBy(CommitEntry commit) {
    return commit.version() == version + 1 && (commit.part() == 0 || commit.part() == stagedParts);
  }

  /** Call it with a commit's last part, before the head moves. */
  public void updateDeleteCeiling(CommitEntry commit) {
    deleteCeiling = DeleteCeiling.after(commit, deleteCeiling, pagesInUse);
  }

  Revision head() {
    return Revision.newBuilder()
        .setVersion(version)
        .setTimeMillis(timeMillis)
        .setPageCount(pageCount)
        .setPagesInUse(pagesInUse)
        .setHistoryBytes(historyBytes)
        .build();
  }

  int pageCount() {
    return pageCount;
  }

  /** The pages that a commit frees or cuts off, whose contents only history needs from then on. */
  long bytesGivenUpBy(CommitEntry commit) {
    int freed = (commit.pageCount() - commit.pagesInUse()) - (pageCount - pagesInUse);
    return (long) Math.max(0, Math.max(freed, pagesInUse - commit.pagesInUse())) * Page.BYTES;
  }

  /** The parts that are stored of an unfinished commit with this version. */
  public int partsStagedAt(long next) {
    return next == version + 1 ? stagedParts : 0;
  }

  int stagedParts() {
    return stagedParts;
  }

  /** Counts a part, and what it has turned into history. */
  void stage(CommitEntry part, long bytes) {
    stagedHistoryBytes = (part.part() == 0 ? 0 : stagedHistoryBytes) + bytes;
    stagedParts = part.part() + 1;
  }

  /** Moves the head to the commit whose parts are staged, and adds it to the recent revisions. */
  void advance(CommitEntry commit, int @Nullable [] pages) {
    int listBytes = pages == null ? 0 : pages.length * PackedRevisions.MAX_PAGE_BYTES;
    int needed =
        recentLength + PackedRevisions.START + PackedRevisions.MAX_REVISION_BYTES + listBytes;
    if (recent.length < needed) {
      recent = Arrays.copyOf(recent, needed + PackedRevisions.MAX_REVISION_BYTES);
    }
    // The first is written as its difference from zeros.
    long last = recentLength == 0 ? 0 : 1;
    long history = historyBytes + stagedHistoryBytes;
    int at = Math.max(recentLength, PackedRevisions.START);
    at = PackedRevisions.put(recent, at, commit.version() - last * version);
    at = PackedRevisions.put(recent, at, commit.timeMillis() - last * timeMillis);
    at = PackedRevisions.put(recent, at, commit.pageCount() - last * pageCount);
    at = PackedRevisions.put(recent, at, commit.pagesInUse() - last * pagesInUse);
    at = PackedRevisions.put(recent, at, history - last * historyBytes);
    recentLength = PackedRevisions.putPages(recent, at, pages);

    if (commit.clockMillis() != 0) {
      // Format 1 knew no doubt but that of the head's time.
      long headMillis = commit.isOfFormat1() ? commit.timeMillis() : timeMillis;
      clockJump = joined(clockJump, floor, commit.clockMillis(), headMillis, commit.timeMillis());
    }
    version = commit.version();
    timeMillis = commit.timeMillis();
    pageCount = commit.pageCount();
    pagesInUse = commit.pagesInUse();
    historyBytes = history;
    stagedParts = 0;
    stagedHistoryBytes = 0;
  }

  boolean hasManyRecent() {
    return recentLength >= RECENT_BYTES;
  }

  byte[] takeRecent() {
    byte[] taken = Arrays.copyOf(recent, recentLength);
    recentLength = 0;
    if (recent.length > 4 * RECENT_BYTES) {
      // A long list of pages must not stay in memory.
      recent = new byte[0];
    }
    return taken;
  }

  public static boolean isBehind(long clockMillis, long timeMillis) {
    return clockMillis < timeMillis - SKEW_MILLIS;
  }

  /**
   * The doubt once a commit that may be from {@code clockMillis} is dated {@code timeMillis}. Jumps
   * that are both within the history count as one.
   */
  static ClockJump joined(
      @Nullable ClockJump earlier,
      Revision floor,
      long clockMillis,
      long headMillis,
      long timeMillis) {
    // A commit that has to take the head's time shows that the head may have been dated ahead.
    boolean isBounded = timeMillis > headMillis;
    long fromMillis = clockMillis;
    if (earlier != null && earlier.getUntilMillis() > floor.getTimeMillis()) {
      boolean wasKnown =
          headMillis <= earlier.getUntilMillis() && !isBehind(clockMillis, earlier.getFromMillis());
      isBounded = earlier.getIsBounded() && (isBounded || wasKnown);
      fromMillis = Math.min(earlier.getFromMillis(), clockMillis);
    }
    return ClockJump.newBuilder()
        .setFromMillis(fromMillis)
        .setUntilMillis(timeMillis)
        .setIsBounded(isBounded)
        .build();
  }
}
