package dev.flotilla.bench.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Query;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Sample.Kind;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A preview's short life: create, migrate, seed, query, delete, and a query that must fail. */
final class Lifecycle {
  private final Population population;
  private final Account account;
  private final String name;
  private final long dueNanos;
  private final long detourNanos;
  private final RandomGenerator random;
  private final Consumer<Sample> samples;

  Lifecycle(
      Population population,
      String name,
      long dueNanos,
      long detourNanos,
      RandomGenerator random,
      Consumer<Sample> samples) {
    this.population = population;
    this.account = population.anyAccount(random);
    this.name = name;
    this.dueNanos = dueNanos;
    this.detourNanos = detourNanos;
    this.random = random;
    this.samples = samples;
  }

  /** The builder manages the database at {@code home}, and its user queries it at {@code entry}. */
  CompletableFuture<Void> run(EdgeClient home, EdgeClient entry) {
    return account
        .at(home)
        .createDatabase(name, Account.GROUP, "")
        .thenCompose(created -> onCreate(created, home, entry));
  }

  private CompletableFuture<Void> onCreate(
      Reply<AccountClient.Created> created, EdgeClient home, EdgeClient entry) {
    report(Kind.CREATE, dueNanos, Verdict.ofStatus(created));
    if (!created.ok()) {
      report(Kind.CREATE_TO_FIRST_ANSWER, dueNanos, Verdict.ofStatus(created));
      return completedFuture(null);
    }
    Database database = population.adopt(account, created.value(), random);
    return write(database, home, database.app.migration())
        .thenCompose(last -> ifRight(last, () -> write(database, home, database.app.seed(name))))
        .thenCompose(last -> ifRight(last, () -> Query.anyRead(database, random).send(entry)))
        .thenAccept(this::reportFirstAnswer)
        .thenCompose(_ -> delete(database, home, entry));
  }

  private static CompletableFuture<Verdict> ifRight(
      Verdict last, Supplier<CompletableFuture<Verdict>> next) {
    return last instanceof Verdict.Right ? next.get() : completedFuture(last);
  }

  private CompletableFuture<Verdict> write(Database database, EdgeClient edge, List<Sql> sql) {
    return database
        .at(edge)
        .transaction(sql)
        .thenApply(reply -> {
          Verdict verdict = Verdict.ofQuery(reply, database.id);
          if (verdict instanceof Verdict.Right) {
            account.setUpWrites().increment();
          } else if (reply.unknown()) {
            account.doubtfulSetUpWrites().increment();
          }
          return verdict;
        });
  }

  private CompletableFuture<Void> delete(Database database, EdgeClient home, EdgeClient entry) {
    long sentNanos = System.nanoTime();
    return account
        .at(home)
        .deleteDatabase(name, "")
        .thenCompose(deleted -> {
          report(Kind.DELETE, sentNanos, Verdict.ofStatus(deleted));
          return deleted.ok() ? queryDeleted(database, entry) : completedFuture(null);
        });
  }

  private CompletableFuture<Void> queryDeleted(Database database, EdgeClient entry) {
    long sentNanos = System.nanoTime();
    return database
        .at(entry)
        .execute(Sql.of("SELECT 1"))
        .thenAccept(reply -> report(Kind.AFTER_DELETE, sentNanos, Verdict.ofAbsent(reply)));
  }

  private void reportFirstAnswer(Verdict verdict) {
    samples.accept(
        new Sample(
            Kind.CREATE_TO_FIRST_ANSWER, name, dueNanos, System.nanoTime(), detourNanos, verdict));
  }

  private void report(Kind kind, long sinceNanos, Verdict verdict) {
    samples.accept(new Sample(kind, name, sinceNanos, verdict));
  }
}
