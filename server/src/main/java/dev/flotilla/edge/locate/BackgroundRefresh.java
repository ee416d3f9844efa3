package dev.flotilla.edge.locate;

import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the answers about idle accounts current. An edge that can ask no routing replica goes by
 * its last answer, which must not date from the account's last query. Use it on the loop only.
 */
final class BackgroundRefresh {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** After this long with no current answer, the edge asks only to hear what has changed. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  private static final int ACCOUNTS_PER_PERIOD = 50;

  private final Loop loop;
  private final Collection<Long> cached;
  private final LongPredicate isOutdated;
  private final LongFunction<CompletableFuture<?>> ask;
  private final SequencedSet<Long> queue = new LinkedHashSet<>();

  private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
  private long lastAnswered;
  private @Nullable Renewals run;

  /** The last run for which all cached accounts were queued. */
  private @Nullable Renewals swept;

  /**
   * @param cached a live view of the accounts that the edge knows
   * @param isOutdated whether an account is cached, and not renewed by the newest run
   */
  BackgroundRefresh(
      Loop loop,
      Collection<Long> cached,
      LongPredicate isOutdated,
      LongFunction<CompletableFuture<?>> ask) {
    this.loop = loop;
    this.cached = cached;
    this.isOutdated = isOutdated;
    this.ask = ask;
  }

  /** A current replica has answered about the account, and has named those that changed. */
  void onAnswer(long account, List<Long> changed, Renewals newest) {
    if (run == null) {
      loop.repeat(loop.untilTick(PERIOD), PERIOD, this::tick);
    }
    run = newest;
    lastAnswered = account;
    changed.stream().filter(isOutdated::test).forEach(queue::addFirst);
    if (isOutdated.test(account)) {
      queue.add(account);
    }
  }

  private void tick() {
    if (run == null || !asking.isDone()) {
      return;
    }
    if (loop.nanoTime() - run.askedAtNanos() >= QUIET.toNanos()) {
      asking = ask.apply(lastAnswered);
      return;
    }
    if (!run.equals(swept)) {
      swept = run;
      queue.addAll(cached);
    }
    List<Long> batch = new ArrayList<>();
    while (!queue.isEmpty() && batch.size() < ACCOUNTS_PER_PERIOD) {
      long account = queue.removeFirst();
      if (isOutdated.test(account)) {
        batch.add(account);
      }
    }
    asking =
        Futures.all(batch.stream().map(ask::apply).toList())
            .thenRun(() -> batch.stream().filter(isOutdated::test).forEach(queue::add));
  }
}
