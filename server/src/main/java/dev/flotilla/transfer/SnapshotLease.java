package dev.flotilla.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.LeaseSnapshot;
import dev.flotilla.wire.copy.Snapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Keeps a snapshot's history for one export, however slowly its client reads. */
final class SnapshotLease {
  private static final Duration RENEWAL = CopyCalls.LEASE_TIME.dividedBy(12);

  private final PatientCalls leaders;
  private final Whereabouts database;
  private final LeaseSnapshot.Builder lease;
  private CompletableFuture<?> renewal = completedFuture(null);
  private boolean started;

  SnapshotLease(PatientCalls leaders, Whereabouts database, Snapshot snapshot, long export) {
    this.leaders = leaders;
    this.database = database;
    this.lease = LeaseSnapshot.newBuilder().setSnapshot(snapshot).setExport(export);
  }

  void start() {
    if (!started) {
      started = true;
      renew();
    }
  }

  /**
   * Ending a lease needs no access to the database, since the end of that may be what ended the
   * export.
   */
  void end() {
    if (started && !lease.getEnded()) {
      lease.setEnded(true);
      renewal.whenComplete(
          (_, _) -> leaders.read(lease.getSnapshot().getRoute(), CopyCalls.LEASE, lease.build()));
    }
  }

  /** A failure shows at the export's next read, if it matters. */
  private void renew() {
    if (!lease.getEnded()) {
      renewal = database.call(this::renewAt);
      renewal.whenComplete((_, _) -> leaders.loop().schedule(RENEWAL, this::renew));
    }
  }

  private CompletableFuture<Empty> renewAt(Route route) {
    lease.getSnapshotBuilder().setRoute(route);
    return leaders.read(route, CopyCalls.LEASE, lease.build());
  }
}
