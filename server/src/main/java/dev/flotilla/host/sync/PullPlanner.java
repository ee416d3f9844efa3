package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.host.copy.PushMarks;
import dev.flotilla.host.copy.RestoreSql;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.Puller;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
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
  private static final int MAX_CHECKS = 1_024;

  private static final int MAX_CHECKS_OF_NEW_PAGES = 256;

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
    RemoteFile content = source.fileOf(difference);
    Optional<RoomToGrow> room = RoomToGrow.leaveIn(content);
    int lastOld = (int) (content.size() / Page.BYTES);
    if (new PushMarks(library, content, () -> false).addTable(schema::addTo).isEmpty()) {
      return plan;
    }
    room.ifPresent(RoomToGrow::listAsFree);
    return withPatch(plan, schema.puller(), new TreeMap<>(content.written()), lastOld);
  }

  /** In a large patch, several of the pages after {@code lastOld} share a check. */
  private SyncPlan.Builder withPatch(
      SyncPlan.Builder plan,
      Puller.Builder puller,
      NavigableMap<Integer, byte[]> patch,
      int lastOld) {
    Set<Long> known = Set.copyOf(request.getPuller().getPatchChecksList());
    int sharing = 1 + patch.tailMap(lastOld, false).size() / MAX_CHECKS_OF_NEW_PAGES;
    for (Integer first = patch.firstKey(); first != null; ) {
      int end = first + (first > lastOld ? sharing : 1);
      var group = patch.subMap(first, end);
      Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
      group.forEach((number, bytes) -> hasher.putInt(number).putBytes(bytes));
      long check = hasher.hash().asLong();
      boolean isThere = first != 1 && known.contains(check);
      group
          .values()
          .forEach(it -> plan.addPatch(isThere ? ByteString.EMPTY : ByteString.copyFrom(it)));
      if (puller.addAllPatched(group.keySet()).getPatchChecksCount() < MAX_CHECKS) {
        puller.addPatchChecks(check);
      }
      first = patch.ceilingKey(end);
    }
    return plan.setPuller(puller);
  }
}
