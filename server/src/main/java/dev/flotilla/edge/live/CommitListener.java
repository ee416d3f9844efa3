package dev.flotilla.edge.live;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.change.NoticeLog;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.change.NewCommits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client's place in a database's commits. It takes them when it is ready, and nothing is queued
 * for it meanwhile. Use it on the node's loop only.
 */
public final class CommitListener {
  /**
   * What has happened since a listener last looked.
   *
   * @param hasGap some commits were missed, so there is no telling what has changed
   */
  record Heard(boolean hasGap, List<CommitNotice> commits) {}

  private static final Heard NOTHING = new Heard(false, List.of());
  private static final Heard GAP = new Heard(true, List.of());

  final Access access;

  private final Queries queries;
  private final NoticeLog log;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** The leader has told it this by itself, and it ends at {@link #place}. */
  private Heard backlog;

  /** At first it may be ahead of the log, which then has an answer on its way. */
  private ContentId place;

  private @Nullable CompletableFuture<Void> news;
  private @Nullable Failure failure;

  CommitListener(
      Queries queries, Access access, NoticeLog log, @Nullable ContentId after, NewCommits first) {
    this.queries = queries;
    this.access = access;
    this.log = log;
    List<CommitNotice> commits = first.getCommitsList();
    this.backlog =
        after == null || after.equals(first.getAfter()) ? new Heard(false, commits) : GAP;
    this.place = commits.isEmpty() ? first.getAfter() : commits.getLast().getContent();
  }

  /** Completes once there is something to take, or it has failed. It may also complete sooner. */
  public CompletableFuture<Void> news() {
    if (hasNews()) {
      return completedFuture(null);
    }
    news = new CompletableFuture<>();
    return news;
  }

  public boolean hasNews() {
    return failure != null || !backlog.equals(NOTHING) || isBehind();
  }

  /** This method may be called again. */
  public void close() {
    closed.complete(null);
  }

  void whenClosed(Runnable action) {
    closed.thenRun(action);
  }

  /** The content that it has been told of. */
  ContentId place() {
    return place;
  }

  /** Why it will hear nothing more, or null. */
  @Nullable Failure failure() {
    return failure;
  }

  Heard take() {
    Heard first = backlog;
    backlog = NOTHING;
    if (!first.equals(NOTHING) || !isBehind()) {
      return first;
    }
    List<CommitNotice> commits = log.after(place);
    place = log.end();
    return commits == null ? GAP : new Heard(false, commits);
  }

  /** The log has started anew, perhaps at an earlier version, as it does after an override. */
  void onGap() {
    if (log.after(place) == null) {
      backlog = GAP;
      place = log.end();
    }
  }

  /** Fails the listener if its token has expired, or has been rotated with its group's. */
  CompletableFuture<Void> checkToken() {
    return queries
        .checkToken(access)
        .exceptionally(thrown -> {
          fail(Failure.of(thrown));
          return null;
        });
  }

  void checkAgainst(Database database) {
    try {
      Grants.checkRead(access.grant(), database);
    } catch (Failure refusal) {
      fail(refusal);
    }
  }

  void fail(Failure cause) {
    if (failure == null) {
      failure = cause;
      wake();
    }
  }

  void wakeIfBehind() {
    if (hasNews()) {
      wake();
    }
  }

  void wake() {
    CompletableFuture<Void> awaited = news;
    news = null;
    if (awaited != null) {
      awaited.complete(null);
    }
  }

  private boolean isBehind() {
    return place.getVersion() < log.end().getVersion();
  }
}
