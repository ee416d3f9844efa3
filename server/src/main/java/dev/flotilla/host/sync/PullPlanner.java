package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.host.copy.PushReceipts;
import dev.flotilla.host.copy.RestoreSql;
import dev.flotilla.host.copy.ScratchMemory;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.sql.schema.ReplicaSchema;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.Puller;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Plans one pull of Turso's sync engine.
 *
 * <p>The pages always have a {@link ReplicaSchema}, and the table of {@link PushReceipts}. A client
 * that has to make that table takes on the new schema before its pull has committed, and can read
 * nothing more if that pull then fails.
 */
final class PullPlanner {
  private final SyncSource source;
  private final PlanSync request;
  private final RestoreSql sql;

  PullPlanner(SyncSource source, PlanSync request, RestoreSql sql) {
    this.source = source;
    this.request = request;
    this.sql = sql;
  }

  CompletableFuture<SyncPlan.Builder> plan() {
    if (request.getContent().equals(source.latest())) {
      return completedFuture(source.nothingToSend().setPuller(request.getPuller()));
    }
    return source
        .toLatest(request.getContent())
        .thenCompose(difference -> {
          SyncPlan.Builder plan = source.plan(withLastPatchUndone(difference));
          return request.hasPuller()
              ? sql.run(
                  source.tenant, (library, memory) -> patch(plan, difference, library, memory))
              : completedFuture(plan);
        });
  }

  private Difference withLastPatchUndone(Difference difference) {
    if (difference.pages().isEmpty()) {
      return difference;
    }
    return new Difference(
        difference.target(),
        Stream.concat(difference.pages().stream(), request.getPuller().getPatchedList().stream())
            .filter(page -> page >= 1 && page <= difference.target().getPageCount())
            .sorted()
            .distinct()
            .toList());
  }

  private SyncPlan.Builder patch(
      SyncPlan.Builder plan, Difference difference, Sqlite library, ScratchMemory memory) {
    boolean mayHoldNotes = request.getPuller().getPatchChecksCount() > 0;
    Puller.Builder puller = Puller.newBuilder();
    if (mayHoldNotes) {
      // An edge of release 0.5.0 would drop a new field from the revision.
      puller.addPatchChecks(0);
    }
    new PushReceipts(library, source.fileOf(difference), () -> false, memory)
        .addTable(content -> ReplicaSchema.applyTo(content, mayHoldNotes))
        .map(patch -> new TreeMap<>(patch.pages()))
        .ifPresent(pages -> {
          puller.addAllPatched(pages.keySet());
          pages.values().forEach(it -> plan.addPatch(ByteString.copyFrom(it)));
        });
    return plan.setPuller(puller);
  }
}
