package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.host.copy.PushMarks;
import dev.flotilla.host.copy.RestoreSql;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.Puller;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Plans one pull of Turso's sync engine.
 *
 * <p>The pages always hold a {@link ReplicaSchema}, and the table of {@link PushMarks}. A client
 * that has to make that takes on the new schema before its pull has committed, and can read nothing
 * more if that pull then fails.
 */
final class PullPlanner {
  /** The revision must fit in a small request. */
  private static final int MAX_CHECKS = 512;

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
                  request.getGrant().getAccount(), library -> patch(plan, difference, library))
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

  private SyncPlan.Builder patch(SyncPlan.Builder plan, Difference difference, Sqlite library) {
    ReplicaSchema schema = new ReplicaSchema(source.route.getId(), request.getPuller());
    return new PushMarks(library, source.fileOf(difference), () -> false)
        .addTable(schema::addTo)
        .map(patch -> withPatch(plan, schema.puller(), patch.pages()))
        .orElse(plan);
  }

  private SyncPlan.Builder withPatch(
      SyncPlan.Builder plan, Puller.Builder puller, Map<Integer, byte[]> patch) {
    new TreeMap<>(patch)
        .forEach((number, bytes) -> {
          long check =
              Hashing.farmHashFingerprint64()
                  .newHasher()
                  .putInt(number)
                  .putBytes(bytes)
                  .hash()
                  .asLong();
          boolean isThere = number != 1 && request.getPuller().getPatchChecksList().contains(check);
          plan.addPatch(isThere ? ByteString.EMPTY : ByteString.copyFrom(bytes));
          if (puller.addPatched(number).getPatchedCount() <= MAX_CHECKS) {
            puller.addPatchChecks(check);
          }
        });
    return plan.setPuller(puller);
  }
}
