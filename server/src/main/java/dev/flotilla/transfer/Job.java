package dev.flotilla.transfer;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import dev.flotilla.limits.Tenant;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sql.text.TextWork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One transfer's blocking work, which runs in order and off the loop. Use it on the loop only. */
final class Job {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);

  /** A step that may block. */
  interface Work<T> {
    T run(TransferSpace scratch) throws IOException;
  }

  private final SqlThread.Subject database;
  private final MemoryGuard memoryGuard;
  private final TransferSpace scratch;
  private final Executor worker;
  private final Loop loop;
  private final Runnable onEnded;
  private boolean ended;

  Job(
      SqlThread.Subject database,
      MemoryGuard memoryGuard,
      TransferSpace scratch,
      Executor threads,
      Loop loop,
      Runnable onEnded) {
    this.database = database;
    this.memoryGuard = memoryGuard;
    this.scratch = scratch;
    this.worker = MoreExecutors.newSequentialExecutor(threads);
    this.loop = loop;
    this.onEnded = onEnded;
  }

  /** The future completes on the loop. It fails if the node has barred the database. */
  <T> CompletableFuture<T> run(Work<T> work) {
    return memoryGuard.bars(database.account(), database.name())
        ? failedFuture(MemoryGuard.REFUSAL)
        : queue(work);
  }

  private <T> CompletableFuture<T> queue(Work<T> work) {
    if (ended) {
      return failedFuture(Code.UNAVAILABLE.because("the transfer was abandoned"));
    }
    return CompletableFuture.supplyAsync(() -> runNow(work), worker)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private <T> T runNow(Work<T> work) {
    SqlThread thread = SqlThread.current();
    thread.enter(database);
    TextWork.Bounds outer = TextWork.current().keepTo(scratch);
    try (var _ = memoryGuard.beginWork(new Tenant(database.account(), database.name()))) {
      return work.run(scratch);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("A transfer could not use its scratch files", e);
      throw Code.UNAVAILABLE.because("this edge's disk failed during the transfer");
    } finally {
      var _ = TextWork.current().keepTo(outer);
      thread.leave();
    }
  }

  /** Frees the job's files, and then its place, once the work that it was given has run. */
  void end() {
    if (!ended) {
      queue(
              files -> {
                files.close();
                return true;
              })
          .whenComplete((_, _) -> onEnded.run());
      ended = true;
    }
  }
}
