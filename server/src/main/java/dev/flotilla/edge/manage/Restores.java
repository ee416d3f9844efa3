package dev.flotilla.edge.manage;

import com.google.protobuf.Empty;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gives a database the content of an earlier moment, or of another database, in place. */
public final class Restores {
  /** The leader gives up before this. */
  private static final Duration TIMEOUT = CopyCalls.RESTORE_TIME.plusSeconds(30);

  /** This bounds the chase of a source that keeps moving. */
  private static final int MAX_ATTEMPTS = 4;

  private final Reads reads;
  private final Locator locator;

  Restores(Reads reads, Locator locator) {
    this.reads = reads;
    this.locator = locator;
  }

  /** The content holds every write to {@code from} that was acknowledged before this call. */
  public CompletableFuture<?> restore(Claims.Api account, String name, NewDatabase.Source from) {
    return restore(account, name, from, MAX_ATTEMPTS);
  }

  /** A snapshot is pinned only where it was taken, so a source that has moved gives a new one. */
  private CompletableFuture<Empty> restore(
      Claims.Api account, String name, NewDatabase.Source from, int attempts) {
    return restoreOnce(account, name, from)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return attempts > 1 && Forwarding.hasContentMoved(failure)
              ? restore(account, name, from, attempts - 1)
              : CompletableFuture.failedFuture(failure);
        });
  }

  private CompletableFuture<Empty> restoreOnce(
      Claims.Api account, String name, NewDatabase.Source from) {
    DatabaseName target = new DatabaseName(account.account(), name);
    Grant grant = Grant.newBuilder().setAccount(account.account()).build();
    TakeSnapshot.Builder take = TakeSnapshot.newBuilder().setGrant(grant);
    from.at().ifPresent(time -> take.setAtMillis(time.toEpochMilli()));
    return locator
        .call(
            new DatabaseName(account.account(), from.name()),
            route ->
                reads.fromShard(route.getShard(), CopyCalls.SNAPSHOT, take.setRoute(route).build()))
        .thenCompose(content -> {
          RestoreDatabase.Builder restore =
              RestoreDatabase.newBuilder().setGrant(grant).setContent(content);
          Function<Route, CompletableFuture<Empty>> attempt =
              route ->
                  reads
                      .shards()
                      .call(
                          route.getShard(),
                          CopyCalls.RESTORE,
                          restore.setRoute(route).build(),
                          TIMEOUT);
          // A database's own past must not go to a later database of the same name.
          return from.name().equals(name)
              ? locator.call(target, content.getRoute(), attempt)
              : locator.call(target, attempt);
        });
  }
}
