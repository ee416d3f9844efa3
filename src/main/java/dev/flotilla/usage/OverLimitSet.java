package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.usage.QuotaUpdate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A ledger shard's accounts that are over their limits, and the nodes that wait for that to change.
 * Its version is a log index, so every replica gives the same set for the same version.
 */
final class OverLimitSet {
  /** A watcher is answered this soon even with no news, so that it can tell quiet from lost. */
  static final Duration HOLD = Duration.ofSeconds(2);

  /** A watcher that has missed more changes than this is sent the whole set. */
  static final int RECENT_CHANGES = 4_096;

  /** Then the account. The value is the account too. */
  private static final char MEMBER = 'o';

  private static final char VERSION = 'v';

  private record Change(long index, long account) {}

  private record Watcher(long version, CompletableFuture<QuotaUpdate> answer) {}

  private final Loop loop;
  private final int shard;
  private final Set<Long> accounts = new LinkedHashSet<>();
  private final Set<Watcher> watchers = new LinkedHashSet<>();
  private long version;

  /** Every change after the version {@link #recentSince}, oldest first. */
  private final Deque<Change> recent = new ArrayDeque<>();

  private long recentSince;

  OverLimitSet(NodeContext context, int shard) {
    this.loop = context.loop();
    this.shard = shard;
    byte[] stored = context.store().get(Space.STATE, Shard.key(shard, VERSION).bytes());
    this.version = stored == null ? 0 : Longs.fromByteArray(stored);
    this.recentSince = version;
    try (View.Scan scan =
        context.store().scanPrefix(Space.STATE, Shard.key(shard, MEMBER).bytes())) {
      while (scan.next()) {
        accounts.add(Longs.fromByteArray(scan.value()));
      }
    }
  }

  /** Part of applying the log entry at {@code index}. */
  void set(long index, long account, boolean over, Batch batch) {
    if (!(over ? accounts.add(account) : accounts.remove(account))) {
      return;
    }
    byte[] key = Shard.key(shard, MEMBER).int64(account).bytes();
    if (over) {
      batch.put(Space.STATE, key, Longs.toByteArray(account));
    } else {
      batch.delete(Space.STATE, key);
    }
    recent.add(new Change(index, account));
    if (recent.size() > RECENT_CHANGES) {
      recentSince = recent.remove().index();
    }
    if (version != index) {
      version = index;
      batch.put(Space.STATE, Shard.key(shard, VERSION).bytes(), Longs.toByteArray(version));
      // Not at once, since the same entry may change more accounts under the same version.
      loop.execute(() -> List.copyOf(watchers).forEach(this::answer));
    }
  }

  /** Completes once the set is newer than {@code known}, or after {@link #HOLD}. */
  CompletableFuture<QuotaUpdate> watch(long known) {
    if (known < version) {
      return completedFuture(since(known));
    }
    Watcher watcher = new Watcher(known, new CompletableFuture<>());
    watchers.add(watcher);
    loop.schedule(HOLD, () -> answer(watcher));
    return watcher.answer();
  }

  void failWatchers(Failure failure) {
    List<Watcher> waiting = List.copyOf(watchers);
    watchers.clear();
    waiting.forEach(watcher -> watcher.answer().completeExceptionally(failure));
  }

  private void answer(Watcher watcher) {
    if (watchers.remove(watcher)) {
      watcher.answer().complete(since(watcher.version()));
    }
  }

  private QuotaUpdate since(long known) {
    QuotaUpdate.Builder update = QuotaUpdate.newBuilder().setVersion(version);
    if (known == 0 || known < recentSince) {
      return update.setWhole(true).addAllOver(accounts).build();
    }
    for (Change change : recent.reversed()) {
      if (change.index() <= known) {
        break;
      }
      if (accounts.contains(change.account())) {
        update.addOver(change.account());
      } else {
        update.addNoLongerOver(change.account());
      }
    }
    return update.build();
  }
}
