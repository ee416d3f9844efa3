package dev.flotilla.host.copy;

import static dev.flotilla.host.HostRig.GRANT;
import static dev.flotilla.host.HostRig.OTHER_SHARD;
import static dev.flotilla.host.HostRig.SHARD;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.limits.FairPool;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transfer.Upload;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.CopyTemplate;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.UploadPart;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Copies 20 MB between nodes that are 100 ms apart. One part at a time, each would take twice its
 * limit or more.
 */
class DistantCopiesTest extends OneDatabase {
  private static final int ROWS = 5_000;

  private Transfers transfers;

  @BeforeEach
  void spreadOut(@TempDir Path temporary) {
    rig.run(
        database,
        "INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) SELECT randomblob(4000) FROM n"
            .formatted(ROWS));
    world.network().setLatency((_, _) -> Duration.ofMillis(50).toNanos());
    transfers =
        new Transfers(
            world.context("test"),
            rig.client,
            Sqlite::load,
            Runnable::run,
            temporary,
            new FairPool(1 << 30));
  }

  @Test
  void anExportAndItsUploadFillTheLink() {
    ByteString file = within(2, () -> export(database));
    Database target = rig.create();

    within(4, () -> upload(file, target));

    assertHasTheRows(target);
  }

  @Test
  void anUploadWhosePartIsLostAmongOthersStartsAgain() {
    AtomicBoolean lost = new AtomicBoolean();
    world
        .network()
        .dropIf(message ->
            message.body() instanceof UploadPart part
                && part.getFirst() > ROWS / 2
                && !lost.getAndSet(true));
    Database target = rig.create();

    upload(export(database), target);

    assertThat(lost).isTrue();
    assertThat(rig.snapshot(target).getRevision().getVersion()).isEqualTo(1);
    assertHasTheRows(target);
  }

  @Test
  void anUploadsPartsMayOvertakeEachOther() {
    Database target = rig.create();
    Whereabouts delaysEveryThirdCall =
        new Whereabouts() {
          private int calls;

          @Override
          public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
            Duration delay = Duration.ofMillis(++calls % 3 == 0 ? 30 : 0);
            return Futures.delay(world.context("test").loop(), delay)
                .thenCompose(_ -> attempt.apply(target.getRoute()));
          }
        };
    Upload upload = transfers.upload(rig.snapshot(target), "app", GRANT, delaysEveryThirdCall);
    world.await(upload.write(export(database)));

    world.await(upload.finish());

    assertHasTheRows(target);
  }

  @Test
  void aMoveFillsTheLink() {
    assertHasTheRows(within(4, () -> new MoveRig(rig).move(database, OTHER_SHARD)));
  }

  @Test
  void aTemplatesCopyAndARestoreFromAnotherShardFillTheLink() {
    var copy =
        CopyTemplate.newBuilder().setShard(OTHER_SHARD).setSnapshot(rig.snapshot(database)).build();
    Database elsewhere =
        rig.branch(within(3, () -> world.await(rig.call(OTHER_SHARD, CopyCalls.TEMPLATE, copy))));
    Database target = rig.create();
    world
        .context("test")
        .network()
        .serve(EdgeCalls.RESTORE_AWAITED, (_, _) -> completedFuture(Empty.getDefaultInstance()));
    RestoreDatabase restore =
        RestoreDatabase.newBuilder()
            .setRoute(target.getRoute())
            .setGrant(GRANT)
            .setContent(rig.snapshot(elsewhere))
            .setRequester(Requester.newBuilder().setEdge("test"))
            .build();

    within(3, () -> world.await(rig.call(SHARD, CopyCalls.RESTORE, restore)));

    assertThat(export(target).equals(export(database))).isTrue();
  }

  private void assertHasTheRows(Database copy) {
    assertThat(rig.number(copy, "SELECT count(DISTINCT substr(v, -16)) FROM t")).isEqualTo(ROWS);
  }

  private <T> T within(double seconds, Supplier<T> work) {
    long startNanos = world.nanos();
    T result = work.get();
    assertThat((world.nanos() - startNanos) / 1e9).isLessThan(seconds);
    return result;
  }

  private ByteString export(Database source) {
    Pieces pieces = transfers.file(rig.snapshot(source), at(source));
    ByteString file = ByteString.EMPTY;
    while (pieces.hasNext()) {
      file = file.concat(ByteString.copyFrom(world.await(pieces.next())));
    }
    pieces.close();
    return file;
  }

  private String upload(ByteString file, Database target) {
    Upload upload = transfers.upload(rig.snapshot(target), "app", GRANT, at(target));
    world.await(upload.write(file));
    return world.await(upload.finish());
  }

  private static Whereabouts at(Database database) {
    return new Whereabouts() {
      @Override
      public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
        return attempt.apply(database.getRoute());
      }
    };
  }
}
