package dev.flotilla.host.region;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.wire.read.Notice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** One database's commits from when they are announced until they are stored. */
final class Announcements {
  /** Each notice lists them all, so more hide the whole database. */
  private static final int MAX_HIDDEN_PAGES = 1_024;

  /** No pages are listed for one that hides all. */
  private record Unstored(long version, boolean hidesAll, List<Integer> pages) {}

  private record Held(long announced, CompletableFuture<Void> turn) {}

  private final Deque<Unstored> unstored = new ArrayDeque<>();
  private final Multiset<Integer> hiddenPages = LinkedHashMultiset.create();
  private int hidingAll;

  /** The parts that wait to enter the log. */
  private final Deque<Held> held = new ArrayDeque<>();

  private long announced;

  /**
   * Gives the part's turn to enter the log. Only a commit's last part changes what is read, so the
   * others merely keep their order.
   *
   * @param changesOnlyRows false if it may change the schema or a setting in the file's header
   */
  CompletableFuture<Void> add(CommitEntry part, boolean changesOnlyRows) {
    if (!part.hasMore()) {
      Unstored commit =
          new Unstored(part.version(), part.part() > 0 || !changesOnlyRows, new ArrayList<>());
      if (commit.hidesAll) {
        hidingAll++;
      } else {
        part.forEachPage(commit.pages::add);
        hiddenPages.addAll(commit.pages);
      }
      unstored.addLast(commit);
      announced++;
    }
    held.addLast(new Held(announced, new CompletableFuture<>()));
    return held.getLast().turn;
  }

  /** Gives their turns to the parts for which {@code isHeard} holds of the count of commits. */
  void release(LongPredicate isHeard) {
    while (!held.isEmpty() && isHeard.test(held.getFirst().announced)) {
      held.removeFirst().turn.complete(null);
    }
  }

  /** Completes a notice that has its update. */
  void describe(Notice.Builder notice) {
    while (!unstored.isEmpty() && unstored.getFirst().version <= notice.getUpdate().getVersion()) {
      Unstored stored = unstored.removeFirst();
      hidingAll -= stored.hidesAll ? 1 : 0;
      stored.pages.forEach(hiddenPages::remove);
    }
    notice.setAnnounced(announced);
    if (hidingAll > 0 || hiddenPages.elementSet().size() > MAX_HIDDEN_PAGES) {
      notice.setHidesAll(true);
    } else {
      notice.addAllHiddenPages(hiddenPages.elementSet());
    }
  }
}
