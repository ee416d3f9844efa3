package dev.flotilla.storage;

import dev.flotilla.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Lets all who ask for a sync while one is under way share the next. Its state belongs to the loop.
 */
final class GroupCommit {
  private final Loop loop;
  private final Executor syncThread;
  private final Supplier<Runnable> prepare;
  private List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private boolean busy;
  private boolean dirty;

  /** {@code prepare} runs on the loop, and gives the work that makes earlier writes durable. */
  GroupCommit(Loop loop, Executor syncThread, Supplier<Runnable> prepare) {
    this.loop = loop;
    this.syncThread = syncThread;
    this.prepare = prepare;
  }

  void onWrite() {
    dirty = true;
  }

  CompletableFuture<Void> sync() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    waiting.add(synced);
    if (!busy) {
      busy = true;
      loop.execute(this::begin); // Behind the tasks that are ready, whose writes then join in.
    }
    return synced;
  }

  private void begin() {
    List<CompletableFuture<Void>> group = waiting;
    waiting = new ArrayList<>();
    if (!dirty) {
      finish(group);
      return;
    }
    dirty = false;
    Runnable makeDurable = prepare.get();
    syncThread.execute(() -> {
      makeDurable.run();
      loop.execute(() -> finish(group));
    });
  }

  private void finish(List<CompletableFuture<Void>> group) {
    group.forEach(synced -> synced.complete(null));
    busy = !waiting.isEmpty();
    if (busy) {
      loop.execute(this::begin);
    }
  }
}
