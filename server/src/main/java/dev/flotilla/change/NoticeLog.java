package dev.flotilla.change;

import dev.flotilla.limits.Charge;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.ContentId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The notices of a database's latest commits, with no gap between them. Its readers keep their own
 * places, so a slow one costs no memory, and finds that it has missed some. So does a quicker one,
 * while its tenant has its share of the heap for notices.
 */
public final class NoticeLog {
  /** A listener that comes back within this time can go on where it was. */
  public static final Duration KEPT = Duration.ofSeconds(30);

  /** About 8,000 commits of one table each. */
  private static final int MAX_BYTES = 256 << 10;

  /** What a notice takes of the heap beside its tables. That is ten times its encoded size. */
  private static final int NOTICE_BYTES = 192;

  /** Less than this is part of what a listener costs, and is never dropped for want of room. */
  private static final int BLOCK_BYTES = 2 << 10;

  private record Kept(CommitNotice notice, long addedNanos) {}

  private final Deque<Kept> kept = new ArrayDeque<>(1);
  private final Tenant tenant;
  private final FairPool pool;
  private final Charge charge;
  private ContentId start;
  private int bytes;

  /** Its owner must {@link #clear} it in the end. */
  public NoticeLog(HeapPool heap, Database database, ContentId start) {
    this.tenant = new Tenant(database.getAccount(), database.getRoute().getId());
    this.pool = heap.childFor(HeapPool.Use.NOTICES);
    this.charge = new Charge(tenant, BLOCK_BYTES, pool::overdraw);
    this.start = start;
  }

  public ContentId end() {
    return kept.isEmpty() ? start : kept.getLast().notice().getContent();
  }

  public void add(CommitNotice notice, long nowNanos) {
    if (notice.getContent().getVersion() != end().getVersion() + 1) {
      restartAt(notice.getContent());
      return;
    }
    kept.addLast(new Kept(notice, nowNanos));
    bytes += notice.getSerializedSize();
    charge.add(heapBytes(notice));
    trim(nowNanos);
  }

  public void restartAt(ContentId content) {
    kept.clear();
    bytes = 0;
    charge.set(0);
    start = content;
  }

  public void clear() {
    restartAt(end());
  }

  public void trim(long nowNanos) {
    while (!kept.isEmpty()
        && (bytes > MAX_BYTES
            || (charge.bytes() >= BLOCK_BYTES && !pool.hasRoomFor(tenant))
            || nowNanos - kept.getFirst().addedNanos() > KEPT.toNanos())) {
      CommitNotice oldest = kept.removeFirst().notice();
      bytes -= oldest.getSerializedSize();
      charge.add(-heapBytes(oldest));
      start = oldest.getContent();
    }
  }

  /** The notices that follow a content, oldest first. Null unless it has them all. */
  public @Nullable List<CommitNotice> after(ContentId content) {
    List<CommitNotice> found = new ArrayList<>();
    ContentId before = start;
    for (Kept each : kept.reversed()) {
      if (each.notice().getContent().getVersion() <= content.getVersion()) {
        before = each.notice().getContent();
        break;
      }
      found.add(each.notice());
    }
    return before.equals(content) ? found.reversed() : null;
  }

  private static long heapBytes(CommitNotice notice) {
    return NOTICE_BYTES + TableChanges.heapBytes(notice.getTablesList());
  }
}
