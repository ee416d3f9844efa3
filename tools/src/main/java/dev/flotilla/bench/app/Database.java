package dev.flotilla.bench.app;

import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;

/** A database that the generator made. */
public final class Database {
  public final Account account;
  public final App app;
  public final String name;
  public final String id;
  public final Model model;

  /** The site that it lives at, if that is not where its users are. */
  public volatile String awayAt;

  /** When a request to it was last due. */
  public volatile long usedNanos = System.nanoTime();

  /** How many of the app's blocks it holds. */
  public int blocks = 1;

  public final String token;

  public Database(Account account, App app, String name, String id, String token, String awayAt) {
    this(account, app, name, id, token, awayAt, Model.exclusive());
  }

  public Database(
      Account account, App app, String name, String id, String token, String awayAt, Model model) {
    this.model = model;
    this.account = account;
    this.app = app;
    this.name = name;
    this.id = id;
    this.token = token;
    this.awayAt = awayAt;
  }

  /**
   * How much of a right answer's wait went on the round trip to {@link #awayAt}. One that came in
   * half of that time shows that the database has moved to its users.
   */
  public long detourIn(long waitNanos, long roundTripNanos) {
    if (waitNanos < roundTripNanos / 2) {
      awayAt = "";
    }
    return awayAt.isEmpty() ? 0 : roundTripNanos;
  }

  public DatabaseClient at(EdgeClient edge) {
    return edge.database(account.slug(), name, token);
  }
}
