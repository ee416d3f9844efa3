package dev.flotilla.change;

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
 * places, so a slow one costs no memory, and finds that it has missed some.
 */
public final class NoticeLog {
  /** A listener that comes back within this time can go on where it was. */
  public static final Duration KEPT = Duration.ofSeconds(30);

  /** About 8,000 commits of one table each. */
  private static final int MAX_BYTES = 256 << 10;

  private record Kept(CommitNotice notice, long addedNanos) {}

  private final Deque<Kept> kept = new ArrayDeque<>(1);
  private ContentId start;
  private int bytes;

  public NoticeLog(ContentId start) {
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
    trim(nowNanos);
  }

  public void restartAt(ContentId content) {
    kept.clear();
    bytes = 0;
    start = content;
  }

  public void trim(long nowNanos) {
    while (!kept.isEmpty()
        && (bytes > MAX_BYTES || nowNanos - kept.getFirst().addedNanos() > KEPT.toNanos())) {
      CommitNotice oldest = kept.removeFirst().notice();
      bytes -= oldest.getSerializedSize();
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
}
