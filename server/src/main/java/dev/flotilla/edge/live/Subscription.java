package dev.flotilla.edge.live;

import dev.flotilla.change.NoticeLog;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.change.AwaitCommits;
import dev.flotilla.wire.change.NewCommits;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Follows one database's commits for all of an edge's listeners. One call at a time waits at the
 * leader, and names the last commit that has come, so a lost call or a new leader loses nothing
 * unnoticed.
 */
final class Subscription {
  /** A quiet database costs one call in about this time. */
  private static final int WAIT_MILLIS = 15_000;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  /** After this long with no leader in reach, its listeners had better try another edge. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  final NoticeLog log;

  private final NodeContext context;
  private final FanOut fanOut;
  private final Function<AwaitCommits.Builder, CompletableFuture<NewCommits>> leader;
  private final Runnable onEnded;

  private final Set<CommitListener> listeners = new LinkedHashSet<>();
  private Database database;
  private boolean hasUntold;
  private boolean isTelling;

  Subscription(
      NodeContext context,
      FanOut fanOut,
      NewCommits first,
      Function<AwaitCommits.Builder, CompletableFuture<NewCommits>> leader,
      Runnable onEnded) {
    this.context = context;
    this.fanOut = fanOut;
    this.leader = leader;
    this.onEnded = onEnded;
    this.database = first.getDatabase();
    this.log = new NoticeLog(context.heap(), database, first.getAfter());
    append(first);
    context.loop().execute(() -> ask(OptionalLong.empty()));
  }

  /**
   * The record that let a listener in may be older than this one, whose change has then passed it
   * by. It may also be newer, and a token from after a rotation is not refused for that.
   */
  void checkRead(Grant grant) {
    if (grant.getTokenGeneration() <= database.getTokenGeneration()) {
      Grants.checkRead(grant, database);
    }
  }

  void add(CommitListener listener) {
    listeners.add(listener);
    listener.whenClosed(() -> listeners.remove(listener));
  }

  private void ask(OptionalLong failingSinceNanos) {
    if (listeners.isEmpty()) {
      end();
      return;
    }
    AwaitCommits.Builder request =
        AwaitCommits.newBuilder()
            .setAfter(log.end())
            .setKnown(database)
            .setWaitMillis(
                failingSinceNanos.isPresent()
                    ? 0
                    : context.random().nextInt(WAIT_MILLIS / 2, WAIT_MILLIS * 3 / 2));
    Futures.on(
        context.loop(),
        leader.apply(request),
        this::onAnswer,
        failure -> onFailure(failure, failingSinceNanos.orElse(context.loop().nanoTime())));
  }

  private void onAnswer(NewCommits news) {
    boolean hasGap = !news.getAfter().equals(log.end());
    boolean isReconfigured = !news.getDatabase().equals(database);
    if (hasGap) {
      log.restartAt(news.getAfter());
    }
    database = news.getDatabase();
    append(news);
    ask(OptionalLong.empty());
    if (isReconfigured) {
      List.copyOf(listeners).forEach(listener -> listener.checkAgainst(database));
    }
    if (hasGap) {
      listeners.forEach(CommitListener::onGap);
    }
    hasUntold |= hasGap || news.getCommitsCount() > 0;
    tell();
  }

  /** Commits that come while the listeners are being woken share the next round. */
  private void tell() {
    if (hasUntold && !isTelling) {
      hasUntold = false;
      isTelling = true;
      fanOut.wake(
          List.copyOf(listeners),
          () -> {
            isTelling = false;
            tell();
          });
    }
  }

  private void append(NewCommits news) {
    long now = context.loop().nanoTime();
    news.getCommitsList().forEach(notice -> log.add(notice, now));
    log.trim(now);
  }

  private void onFailure(Failure failure, long sinceNanos) {
    boolean mayPass = failure.code().httpStatus() >= 500 || failure.code() == Code.OVERLOADED;
    if (mayPass && context.loop().nanoTime() - sinceNanos < PATIENCE.toNanos()) {
      context.loop().schedule(RETRY_PAUSE, () -> ask(OptionalLong.of(sinceNanos)));
    } else {
      end();
      List.copyOf(listeners).forEach(listener -> listener.fail(failure));
    }
  }

  private void end() {
    onEnded.run();
    log.clear();
  }
}
