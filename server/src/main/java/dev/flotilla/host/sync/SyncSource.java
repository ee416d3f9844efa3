package dev.flotilla.host.sync;

import static dev.flotilla.host.state.ObjectRecords.tenantOf;
import static java.util.Objects.requireNonNull;

import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.limits.Tenant;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.pages.Volumes;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.sync.AddSyncStep;
import dev.flotilla.wire.sync.SyncPlan;
import dev.flotilla.wire.sync.SyncStep;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A database as it was when one replica's request came, on a leader that has been confirmed since.
 */
final class SyncSource {
  final Route route;
  final Tenant tenant;

  private final MemoryGuard memoryGuard;
  private final ShardLeader leader;
  private final Snapshots snapshots;
  private final PageDiffer differ;

  SyncSource(
      MemoryGuard memoryGuard, ShardLeader leader, Snapshots snapshots, ObjectRecord record) {
    this.route = record.getDatabase().getRoute();
    this.tenant = tenantOf(record);
    this.memoryGuard = memoryGuard;
    this.leader = leader;
    this.snapshots = snapshots;
    this.differ = new PageDiffer(leader, record);
  }

  ContentId latest() {
    return differ.idOf(differ.head());
  }

  CompletableFuture<Difference> toLatest(ContentId base) {
    return toKept(base, latest());
  }

  /**
   * The difference leads to the latest content in place of a {@code target} that is no longer kept.
   */
  CompletableFuture<Difference> toKept(ContentId base, ContentId target) {
    AtomicReference<Revision> chosen = new AtomicReference<>(differ.head());
    return leader.readPages(
        () -> {
          if (!target.equals(latest())) {
            differ.find(target).ifPresent(chosen::set);
          }
          return memoryGuard.runFor(
              tenant, () -> differ.between(base, requireNonNull(chosen.get())));
        },
        () -> checkKept(requireNonNull(chosen.get())));
  }

  /** Whether the content is one of this database's that has not expired. */
  CompletableFuture<Boolean> keeps(ContentId content) {
    return leader.readPages(() -> differ.find(content).isPresent(), () -> {});
  }

  ContentId idOf(Difference difference) {
    return differ.idOf(difference.target());
  }

  RemoteFile fileOf(Difference difference) {
    return differ.fileOf(difference.target());
  }

  CompletableFuture<Void> log(SyncStep step) {
    AddSyncStep.Builder command = AddSyncStep.newBuilder().setRoute(route).setStep(step);
    return leader
        .propose(DataCommand.newBuilder().setAddSyncStep(command))
        // A delete or a move's freeze may have come first in the log.
        .thenRun(() -> leader.state().records.require(route));
  }

  SyncPlan.Builder plan(Difference difference) {
    return SyncPlan.newBuilder()
        .setSnapshot(snapshots.hold(route, difference.target()).toBuilder().setMetered(true))
        .setContent(idOf(difference))
        .setPageCount(Math.max(1, difference.target().getPageCount()))
        .addAllPages(difference.pages());
  }

  SyncPlan.Builder nothingToSend() {
    return SyncPlan.newBuilder()
        .setContent(latest())
        .setPageCount(Math.max(1, differ.head().getPageCount()));
  }

  private void checkKept(Revision revision) {
    if (!Volumes.keeps(leader.state().records.require(route).getVolume(), revision)) {
      throw Code.UNAVAILABLE.because("history expired while the sync was being planned");
    }
  }
}
