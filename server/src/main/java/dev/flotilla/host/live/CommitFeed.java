package dev.flotilla.host.live;

import dev.flotilla.change.NoticeLog;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.change.NewCommits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One database that edges listen to: its latest commits, and the calls that wait for the next. */
final class CommitFeed {
  final Route route;

  private final Loop loop;
  private final NoticeLog log;
  private final List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private long askedNanos;

  CommitFeed(Loop loop, Route route, NoticeLog log) {
    this.loop = loop;
    this.route = route;
    this.log = log;
    this.askedNanos = loop.nanoTime();
  }

  /**
   * The calls are answered in a later task, when queries see the commit, and with its neighbours.
   */
  void add(CommitNotice notice) {
    log.add(notice, loop.nanoTime());
    loop.execute(this::wake);
  }

  void trim() {
    log.trim(loop.nanoTime());
  }

  void close() {
    wake();
    log.clear();
  }

  /** Completes at the next {@link #wake}, or after {@code patience}. */
  CompletableFuture<Void> awaitNews(Duration patience) {
    CompletableFuture<Void> news = new CompletableFuture<>();
    waiting.add(news);
    Loop.Timer timer = loop.schedule(patience, () -> news.complete(null));
    return news.thenRun(() -> {
      timer.cancel();
      waiting.removeIf(CompletableFuture::isDone);
    });
  }

  void wake() {
    List<CompletableFuture<Void>> all = List.copyOf(waiting);
    waiting.clear();
    all.forEach(news -> news.complete(null));
  }

  /** The commits since {@code content}, or none and the latest content if some are missing. */
  NewCommits.Builder since(ContentId content) {
    askedNanos = loop.nanoTime();
    List<CommitNotice> commits = log.after(content);
    return commits == null
        ? NewCommits.newBuilder().setAfter(log.end())
        : NewCommits.newBuilder().setAfter(content).addAllCommits(commits);
  }

  boolean isAbandoned() {
    return waiting.isEmpty() && loop.nanoTime() - askedNanos > NoticeLog.KEPT.toNanos();
  }
}
