package dev.flotilla.host.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.limits.FairPool;
import dev.flotilla.pages.Page;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.LeaseSnapshot;
import dev.flotilla.wire.copy.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export keeps its history for as long as it lasts, and nothing keeps any for longer. */
class HeldHistoryTest extends OneDatabase {
  private static final String REWRITE = "UPDATE t SET v = randomblob(4000)";

  /** With 300 pages of storage, and the base of 1 MiB. The disks allow no more. */
  private static final int BOUND = 6 << 20;

  private Transfers transfers;
  private boolean dropsLeases;

  @Override
  protected Limits limits() {
    return HistoryTest.SHORT_HISTORY;
  }

  @BeforeEach
  void fillIt(@TempDir Path temporary) {
    HistoryTest.allowHistory(world, BOUND);
    rig.run(database, fill(300));
    transfers =
        new Transfers(
            world.context("test"),
            rig.client,
            Sqlite::load,
            Runnable::run,
            temporary,
            new FairPool(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stall", "failover", "move", "move and failover"})
  void anExportOutlasts(String event) {
    rig.history = Duration.ofSeconds(2);
    Snapshot snapshot = rig.snapshot(database);
    Pieces export = export(snapshot);
    long bytes = world.await(export.next()).length;
    writeFor(3);
    if (event.contains("move")) {
      database = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);
    }
    if (event.contains("failover")) {
      world.machine("a").crash();
      world.runFor(Duration.ofSeconds(3));
    }
    // The new leader sweeps before it hears from the edge.
    world.network().dropIf(it -> isLease(it.body()) && dropsLeases);
    dropsLeases = true;
    writeFor(30);
    dropsLeases = false;
    writeFor(100);

    while (export.hasNext()) {
      bytes += world.await(export.next()).length;
    }
    assertThat(bytes).isEqualTo((long) snapshot.getRevision().getPageCount() * Page.BYTES);
    export.close();
    world.runFor(Duration.ofSeconds(75));
    assertThat(historyBytes()).isZero();
  }

  @Test
  void theHistoryOfAnExportWhoseEdgeIsSilentGoesInTheEnd() {
    rig.history = Duration.ofSeconds(2);
    world.await(export(rig.snapshot(database)).next());
    writeFor(3);
    world.network().dropIf(it -> isLease(it.body()));
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(90));

    assertThat(historyBytes()).isZero();
  }

  @Test
  void anExportBlocksWritesOnlyWhileItLasts() {
    Pieces export = export(rig.snapshot(database));
    world.await(export.next());
    for (int i = 0; i < 15; i++) {
      world.await(rig.send(rig.query(database, REWRITE)));
    }
    world.runFor(Duration.ofSeconds(20));
    assertThat(
            world.await(rig.send(rig.query(database, INSERT))).getResults(0).getError().getCode())
        .isEqualTo("BLOCKED");

    world.await(export.next());
    export.close();
    world.runFor(Duration.ofSeconds(2));
    rig.run(database, INSERT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void branchesBlockNoWritesAndHistoryStaysBounded(boolean keepComing) {
    for (int i = 0; i < 80; i++) {
      if (i == 0 || keepComing) {
        rig.delete(rig.branch(rig.snapshot(database)));
      }
      rig.run(database, REWRITE);
      world.runFor(Duration.ofMillis(500));
    }

    assertThat(historyBytes()).isLessThan(keepComing ? 6 * BOUND : 2 * BOUND);
  }

  private static boolean isLease(Object body) {
    return body instanceof LeaseSnapshot;
  }

  private long historyBytes() {
    return rig.describe(database).getUsage().getHistoryBytes();
  }

  private void writeFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      rig.run(database, INSERT);
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private Pieces export(Snapshot snapshot) {
    return transfers.file(
        snapshot,
        new Whereabouts() {
          @Override
          public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
            return attempt.apply(database.getRoute());
          }
        });
  }
}
