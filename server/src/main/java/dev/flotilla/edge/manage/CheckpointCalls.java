package dev.flotilla.edge.manage;

import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.CheckpointCall;
import dev.flotilla.wire.copy.CheckpointList;
import dev.flotilla.wire.pages.Checkpoint;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A database's checkpoints. Its own shard keeps them, so no call needs the central region. */
public final class CheckpointCalls {
  /** This timeout covers an election. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final Reads reads;
  private final Locator locator;

  CheckpointCalls(NodeContext context, Reads reads, Locator locator) {
    this.context = context;
    this.reads = reads;
    this.locator = locator;
  }

  /** The checkpoint has every write that was acknowledged before this call. */
  public CompletableFuture<Checkpoint> create(
      Claims.Api account, String database, String name, Deadline deadline) {
    Checkpoint wanted =
        Checkpoint.newBuilder().setId(context.random().nextLong()).setName(checkName(name)).build();
    deadline.check();
    return locator.call(
        new DatabaseName(account.account(), database),
        route -> change(CopyCalls.ADD_CHECKPOINT, account, route, wanted));
  }

  public CompletableFuture<CheckpointList> list(Claims.Api account, String database) {
    return locator.call(
        new DatabaseName(account.account(), database),
        route ->
            reads.fromShard(route.getShard(), CopyCalls.CHECKPOINTS, call(account, route).build()));
  }

  /**
   * The delete goes by the id, so a call that arrives late deletes no later checkpoint of the name.
   */
  public CompletableFuture<?> delete(
      Claims.Api account, String database, String name, Deadline deadline) {
    checkName(name);
    deadline.check();
    return list(account, database)
        .thenCompose(all -> {
          Checkpoint doomed =
              all.getCheckpointsList().stream()
                  .filter(it -> it.getName().equals(name))
                  .map(it -> Checkpoint.newBuilder().setId(it.getId()).build())
                  .findFirst()
                  .orElseThrow(
                      () -> Code.NOT_FOUND.because(database + " has no checkpoint named " + name));
          return locator.call(
              new DatabaseName(account.account(), database),
              all.getRoute(),
              route -> change(CopyCalls.REMOVE_CHECKPOINT, account, route, doomed));
        });
  }

  private <A extends MessageLite> CompletableFuture<A> change(
      Method<CheckpointCall, A> method, Claims.Api account, Route route, Checkpoint checkpoint) {
    CheckpointCall call = call(account, route).setCheckpoint(checkpoint).build();
    return reads.shards().call(route.getShard(), method, call, TIMEOUT);
  }

  private static CheckpointCall.Builder call(Claims.Api account, Route route) {
    return CheckpointCall.newBuilder().setRoute(route).setGrant(account.grant());
  }

  static String checkName(String name) {
    return Names.check("a checkpoint's name", name);
  }
}
