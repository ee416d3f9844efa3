package dev.flotilla.bench;

import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;

/** A database that the generator made. Only its worker's thread may query it. */
final class Database {
  final Account account;
  final App app;
  final String name;
  final String id;
  final Model model = new Model();

  /** The site that it lives at, if that is not where its users are. */
  final String awayAt;

  /** When a request to it was last due. */
  long usedNanos = System.nanoTime();

  private final String token;

  Database(Account account, App app, String name, String id, String token, String awayAt) {
    this.account = account;
    this.app = app;
    this.name = name;
    this.id = id;
    this.token = token;
    this.awayAt = awayAt;
  }

  DatabaseClient at(EdgeClient edge) {
    return edge.database(account.slug(), name, token);
  }
}
