package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.services.HostUsageGate;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.ReduceQuery;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReducerTest {
  private static final long NEIGHBOUR = 3;

  private final World world = new World(1, Topologies.of("host"));

  @Test
  void reducesWhoseWorkersNeverReturnHoldUpOnlyTheirOwnAccounts(@TempDir Path disk) {
    NodeContext context = world.context("host");
    Reducer reducer =
        new Reducer(
            context,
            new HostUsageGate(
                context,
                new ShardClient(context, new NoShards()),
                _ -> false,
                new AgreedClock(context, 0)),
            new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, disk),
            tenant -> tenant.account() == NEIGHBOUR ? context.background() : _ -> {},
            new AtomicLong()::incrementAndGet);

    for (var stuck : List.of(reduce(reducer, 1), reduce(reducer, 2))) {
      assertThat(world.awaitFailure(stuck)).hasMessageContaining("out of time");
    }

    assertThat(world.await(reduce(reducer, NEIGHBOUR)).getRowsCount()).isOne();
    assertThatThrownBy(() -> reduce(reducer, 1)).hasMessageContaining("another reduce");
  }

  private static CompletableFuture<StmtResult> reduce(Reducer reducer, long account) {
    JobRef job = JobRef.newBuilder().setAccount(account).build();
    return reducer.run(
        ReduceQuery.newBuilder().setRef(job).setSql("SELECT 1").build(),
        List.of("host"),
        () -> completedFuture(new HashMap<>()),
        _ -> {});
  }

  private static final class NoShards implements ShardClient.Directory {
    @Override
    public CompletableFuture<Placement> placement(int shard) {
      return new CompletableFuture<>();
    }

    @Override
    public List<Placement> known() {
      return List.of();
    }
  }
}
