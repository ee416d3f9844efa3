package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.host.copy.PushMarks;
import dev.flotilla.host.copy.RestoreSql;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.Puller;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Plans one pull of Turso's sync engine.
 *
 * <p>The pages always hold the table of {@link PushMarks}. A client that has to make it takes on
 * the new schema before its pull has committed, and can read nothing more if that pull then fails.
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
              ? patch(difference).thenApply(pages -> withPatch(plan, pages))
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

  private CompletableFuture<Map<Integer, byte[]>> patch(Difference difference) {
    return source
        .read(difference, PushMarks::mayBeIn)
        .thenCompose(hasMarks ->
            hasMarks
                ? completedFuture(Map.of())
                : sql.run(
                    request.getGrant().getAccount(),
                    library ->
                        new PushMarks(library, source.fileOf(difference), () -> false)
                            .addTable()
                            .map(PushMarks.Patch::pages)
                            .orElse(Map.of())));
  }

  private static SyncPlan.Builder withPatch(SyncPlan.Builder plan, Map<Integer, byte[]> patch) {
    Puller.Builder puller = Puller.newBuilder();
    patch.forEach((number, bytes) -> {
      puller.addPatched(number);
      plan.addPatch(ByteString.copyFrom(bytes));
    });
    return plan.setPuller(puller);
  }
}
