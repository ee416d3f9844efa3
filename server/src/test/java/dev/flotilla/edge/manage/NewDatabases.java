package dev.flotilla.edge.manage;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.DeletedDatabase;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The creates that tests ask for, all in the default group. */
public final class NewDatabases {
  private NewDatabases() {}

  /** Creates a database in a call that reaches the edge now. */
  public static CompletableFuture<Database> create(
      Edge edge, Claims.Api account, NewDatabase wanted) {
    return edge.management()
        .databases()
        .create(account, wanted, new Deadline(edge.context().loop()));
  }

  /** Deletes one in the same way. */
  public static CompletableFuture<Database> delete(
      Edge edge, Claims.Api account, String name, String idempotencyKey) {
    return edge.management()
        .databases()
        .delete(account, name, idempotencyKey, new Deadline(edge.context().loop()))
        .thenApply(DeletedDatabase::getDatabase);
  }

  public static NewDatabase empty(String name) {
    return empty(name, "");
  }

  public static NewDatabase empty(String name, String idempotencyKey) {
    return of(name, idempotencyKey, Optional.empty());
  }

  public static NewDatabase inGroup(String name, String group) {
    return new NewDatabase(
        name,
        Optional.of(group),
        "",
        Configuration.getDefaultInstance(),
        Optional.empty(),
        Duration.ZERO);
  }

  public static NewDatabase branch(String name, String idempotencyKey, String source) {
    return of(name, idempotencyKey, Optional.of(new NewDatabase.Source(source, Optional.empty())));
  }

  public static NewDatabase restore(String name, String idempotencyKey, String source, Instant at) {
    return of(name, idempotencyKey, Optional.of(new NewDatabase.Source(source, Optional.of(at))));
  }

  public static NewDatabase fromCheckpoint(String name, String source, String checkpoint) {
    var seed = new NewDatabase.Source(source, Optional.empty(), Optional.of(checkpoint), false);
    return of(name, "", Optional.of(seed));
  }

  private static NewDatabase of(String name, String key, Optional<NewDatabase.Source> source) {
    return new NewDatabase(
        name, Optional.empty(), key, Configuration.getDefaultInstance(), source, Duration.ZERO);
  }
}
