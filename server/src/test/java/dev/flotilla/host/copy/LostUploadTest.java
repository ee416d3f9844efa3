package dev.flotilla.host.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transfer.Upload;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The call with an upload's last part gets no answer, or its leader changes. */
class LostUploadTest extends OneDatabase {
  @TempDir private Path temporary;

  @Test
  void oneThatDidNotCommitIsSentAgain() {
    Database target = rig.create();
    world.await(upload(target, /* isDelivered= */ false));

    assertThat(rig.number(target, "SELECT x FROM u")).isEqualTo(7);
  }

  @Test
  void oneThatCommittedIsRecognized() {
    Database target = rig.create();
    world.await(upload(target, /* isDelivered= */ true));

    assertThat(rig.number(target, "SELECT x FROM u")).isEqualTo(7);
    assertThat(rig.snapshot(target).getRevision().getVersion()).isEqualTo(1);
  }

  @Test
  void otherContentDoesNotPassForIt() {
    Database target = rig.create();
    Upload upload = begin(target, /* isDelivered= */ false);
    rig.run(target, "CREATE TABLE u AS SELECT 8 AS x");

    assertThat(world.awaitFailure(upload.finish()).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  @ExpectedToFail("parts sent")
  void oneWhoseLeaderChangesGoesOnWhereItWas() {
    Database target = rig.create();
    AtomicInteger calls = new AtomicInteger();
    Whereabouts handsOver =
        new Whereabouts() {
          @Override
          public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
            CompletableFuture<?> turn =
                calls.incrementAndGet() == 2 ? rig.handOver("a") : completedFuture(null);
            return turn.thenCompose(_ -> attempt.apply(target.getRoute()));
          }
        };
    world.await(begin(target, handsOver, "CREATE TABLE u AS SELECT zeroblob(600000);").finish());

    assertThat(calls).as("parts sent").hasValue(2);
  }

  private CompletableFuture<String> upload(Database target, boolean isDelivered) {
    return begin(target, isDelivered).finish();
  }

  private Upload begin(Database target, boolean isDelivered) {
    Whereabouts losesFirstCall =
        new Whereabouts() {
          private int calls;

          @Override
          public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
            if (calls++ > 0) {
              return attempt.apply(target.getRoute());
            }
            return (isDelivered ? attempt.apply(target.getRoute()) : completedFuture(null))
                .thenApply(_ -> {
                  throw Code.OUTCOME_UNKNOWN.because("no answer");
                });
          }
        };
    return begin(target, losesFirstCall, "CREATE TABLE u AS SELECT 7 AS x;");
  }

  private Upload begin(Database target, Whereabouts whereabouts, String dump) {
    Upload upload =
        new Transfers(
                world.context("test"),
                rig.client,
                Sqlite::load,
                Runnable::run,
                temporary,
                new FairPool(1 << 30))
            .upload(rig.snapshot(target), "app", HostRig.GRANT, whereabouts);
    world.await(upload.write(ByteString.copyFromUtf8(dump)));
    return upload;
  }
}
