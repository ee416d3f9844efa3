package dev.flotilla.object;

import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Makes a change of a database's configuration or tokens hold for the requests that are already
 * under way. Use it on the loop.
 */
public final class RuleChanges {
  /** How long the answer to a change waits for the requests that the change has overtaken. */
  private static final long GRACE_NANOS = Duration.ofMillis(500).toNanos();

  private final Resources node;
  private final OpenDatabase database;
  private final Engine engine;
  private final ActiveRequests requests;
  private final CommitLog log;

  RuleChanges(
      Resources node,
      OpenDatabase database,
      Engine engine,
      ActiveRequests requests,
      CommitLog log) {
    this.node = node;
    this.database = database;
    this.engine = engine;
    this.requests = requests;
    this.log = log;
  }

  /**
   * Takes the database's new configuration, from the next statement on. A request that has not
   * finished is dropped if {@code checkAccess} now throws a failure for it.
   */
  public void apply(Database changed, BiConsumer<Grant, Database> checkAccess) {
    database.record = changed;
    database.activity.onChanged(changed);
    for (Request request : requests.list()) {
      if (!request.hasEnded()) {
        try {
          checkAccess.accept(request.call.grant, changed);
        } catch (Failure refusal) {
          request.permit.withdraw(refusal);
          if (!request.isHeld()) {
            engine.drop(request, refusal);
          }
        }
      }
    }
  }

  /**
   * Completes once no commit that the configuration now forbids can yet be stored. The requests
   * that are under way have a moment to store what they committed before it changed, and lose the
   * rest.
   */
  public CompletableFuture<Void> enforce() {
    List<Request> earlier = requests.list();
    long sinceNanos = node.loop.nanoTime();
    return node.waitWhile(() ->
            node.loop.nanoTime() - sinceNanos < GRACE_NANOS
                && earlier.stream().anyMatch(it -> it.isOnWorker() || it.staged != null))
        .thenCompose(_ -> {
          earlier.forEach(it -> it.permit.enforce());
          long published = database.pages.head().number;
          return node.waitWhile(() -> !log.hasSettled(published));
        });
  }
}
