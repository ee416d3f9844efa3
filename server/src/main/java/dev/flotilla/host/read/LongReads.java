package dev.flotilla.host.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.object.port.ReadSource;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs on workers the reads of copies that are too long for a loop. Such a read keeps its version,
 * but its leader is asked again afterward, since the database may have been deleted or locked
 * meanwhile. Use it on the node's loop.
 */
final class LongReads {
  /**
   * A longer read is left to its leader, which watches its client and its token, and can deal with
   * a runaway.
   */
  private static final Duration LIMIT = Duration.ofMillis(250);

  private static final int MAX_RUNNING = 256;

  private final NodeContext context;
  private final Session.Factory sessions;
  private final TurnRunners workers;
  private final ReadBarriers barriers;
  private final ReadHost host;
  private final FairPool places = new FairPool(MAX_RUNNING, FairShare.HALF);

  /** One read loads each, or a new copy would start a session and a worker for all its reads. */
  private final Map<SchemaMemo, CompletableFuture<Void>> loading = new HashMap<>();

  LongReads(
      NodeContext context,
      Session.Factory sessions,
      TurnRunners workers,
      ReadBarriers barriers,
      ReadHost host) {
    this.context = context;
    this.sessions = sessions;
    this.workers = workers;
    this.barriers = barriers;
    this.host = host;
  }

  /**
   * Gives the session that has the answer, which the caller must release; or else null. It is null
   * too once another read has tried to load the schema that this one needs.
   */
  CompletableFuture<@Nullable SnapshotSession> run(QueryCall call, DatabaseView view) {
    context.loop().checkOwner();
    SchemaMemo schema = view.schema();
    boolean loads = !schema.isKnown();
    CompletableFuture<Void> load = loading.get(schema);
    if (loads && load != null) {
      return load.thenApply(_ -> null);
    }
    if (!places.draw(call.tenant(), 1)) {
      return completedFuture(null);
    }
    Read read = new Read(call, view);
    if (loads) {
      loading.put(schema, read.worked);
      read.worked.thenRun(() -> loading.remove(schema));
    }
    return read.start();
  }

  private final class Read {
    private final CompletableFuture<@Nullable SnapshotSession> result = new CompletableFuture<>();
    private final CompletableFuture<Void> worked = new CompletableFuture<>();
    private final SnapshotSession session = new SnapshotSession(context, sessions);
    private final DatabaseView view;
    private final ReadBarriers.Read again;

    // The call is used again once it has been given up, perhaps while its worker still runs.
    private final Tenant tenant;
    private final Grant grant;
    private final Buffer requests;

    Read(QueryCall call, DatabaseView view) {
      this.view = view;
      this.again = new ReadBarriers.Read(call);
      again.hasRun = true;
      this.tenant = call.tenant();
      this.grant = call.grant;
      this.requests = call.requests.share();
    }

    CompletableFuture<@Nullable SnapshotSession> start() {
      Loop loop = context.loop();
      Duration limit =
          Comparators.min(LIMIT, Duration.ofMillis(host.usageGate().requestMillis(view.record())));
      long deadlineNanos = loop.nanoTime() + limit.toNanos();
      Loop.Timer timer = loop.schedule(limit.multipliedBy(2), this::abandon);
      workers
          .of(tenant)
          .execute(() -> {
            boolean answers = work(deadlineNanos);
            loop.execute(() -> {
              timer.cancel();
              onWorkerDone(answers);
            });
          });
      return result;
    }

    private boolean work(long deadlineNanos) {
      try (TurnRunners.Pace pace = workers.pace();
          var _ = context.memoryGuard().beginWork(new Tenant(view.account(), view.name()))) {
        return session.run(view, requests, grant, pace, /* brief= */ false, deadlineNanos)
                == SnapshotSession.Outcome.ANSWERED
            && context.loop().nanoTime() - deadlineNanos < 0;
      }
    }

    private void abandon() {
      session.abandon();
      worked.complete(null);
      result.complete(null);
    }

    private void onWorkerDone(boolean answers) {
      places.giveBack(tenant, 1);
      worked.complete(null);
      if (answers && !result.isDone()) {
        barriers.pass(List.of(again), _ -> end(again.source));
      } else {
        end(ReadSource.NONE);
      }
    }

    private void end(ReadSource source) {
      DatabaseView latest = source.latest();
      if (latest != null && host.admits(grant, latest.record())) {
        result.complete(session);
      } else {
        session.release();
        result.complete(null);
      }
    }
  }
}
