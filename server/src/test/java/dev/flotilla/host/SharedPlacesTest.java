package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.host.leader.DatabaseGate;
import dev.flotilla.host.leader.DatabaseGate.Reason;
import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.shard.Grant;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Those who take all the places that they can get leave some for others. */
class SharedPlacesTest extends OneDatabase {
  @Test
  void atTheGateOfACutOver() {
    DatabaseGate gate = rig.leader("a").gate();
    gate.hold(1, Reason.MOVE);
    gate.hold(2, Reason.MOVE);
    takeAll(gate::awaitCutOver, 1);

    assertThat(gate.awaitCutOver(2)).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void amongAnEdgesDumps(int databases, @TempDir Path temporary) {
    Transfers transfers =
        new Transfers(
            world.context("test"),
            rig.client,
            Sqlite::load,
            _ -> {},
            temporary,
            new FairPool(1 << 30));
    Snapshot.Builder snapshot = rig.snapshot(database).toBuilder();
    Whereabouts silent =
        new Whereabouts() {
          @Override
          public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
            return new CompletableFuture<>();
          }
        };
    AtomicInteger dumps = new AtomicInteger();
    LongFunction<CompletableFuture<?>> dump =
        account -> {
          snapshot.getRouteBuilder().setId("app-" + dumps.getAndIncrement() % databases);
          Grant grant = Grant.newBuilder().setAccount(account).build();
          return transfers.dump(snapshot.build(), "app", grant, silent);
        };
    takeAll(dump, 1);
    takeAll(dump, 2);

    assertThat(dump.apply(3)).isNotDone();
  }

  private static void takeAll(LongFunction<CompletableFuture<?>> take, long taker) {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                assertThat(take.apply(taker)).isNotDone();
              }
            })
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(it.code()).isEqualTo(Code.OVERLOADED));
  }
}
