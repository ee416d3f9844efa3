package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.Client.OTHER_DEADLINE;
import static dev.flotilla.sim.fleet.judge.Check.EXPECTED_ERRORS;

import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.judge.FeedInvariants;
import dev.flotilla.sim.fleet.workload.Name.Change;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.ReadRegions;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.copy.CheckpointList;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.PeriodQuery;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The management calls that callers make, and what each answer tells the checkers. */
public final class Management {
  private final Fleet fleet;
  private final Client client;
  private final FeedInvariants feed;

  public Management(Fleet fleet, Client client, FeedInvariants feed) {
    this.fleet = fleet;
    this.client = client;
    this.feed = feed;
  }

  public CompletableFuture<Reply<Account>> createAccount(Machine edge, String slug) {
    return client.change(
        edge,
        "create account " + slug,
        (it, deadline) ->
            it.management()
                .accounts()
                .create(slug, OptionalLong.empty(), OptionalLong.empty(), deadline));
  }

  public CompletableFuture<Reply<Account>> setLimit(
      Machine edge, Tenant tenant, OptionalLong bytes) {
    tenant.hadLimit = true;
    UpdateAccount.Builder change = UpdateAccount.newBuilder().setAccount(tenant.claims.account());
    bytes.ifPresent(change::setStorageLimitBytes);
    return client.change(
        edge,
        "limit " + tenant.slug() + " to " + bytes,
        (it, deadline) -> it.management().accounts().update(change.build(), deadline));
  }

  public CompletableFuture<Reply<Database>> create(Machine edge, Name name, Change change) {
    NewDatabase wanted = wanted(name, change);
    return client
        .change(
            edge,
            change.key + " of " + name.tenant.slug(),
            (it, deadline) ->
                it.management()
                    .databases()
                    .create(name.tenant.claims, wanted, deadline)
                    .thenApply(feed::requireCreated))
        .thenApply(reply -> {
          EXPECTED_ERRORS.require(
              (name.source != null || !reply.is(Code.NOT_FOUND))
                  && (name.tenant.hadLimit || !reply.is(Code.BLOCKED)),
              "%s",
              reply);
          name.onCreate(change, reply);
          return reply;
        });
  }

  private static NewDatabase wanted(Name name, Change create) {
    if (name.source == null) {
      return NewDatabases.empty(name.text, create.key);
    }
    return create.asOf == Life.NEVER
        ? NewDatabases.branch(name.text, create.key, name.source.text)
        : NewDatabases.restore(
            name.text, create.key, name.source.text, World.wallTime(create.asOf));
  }

  CompletableFuture<Reply<Database>> delete(Machine edge, Name name, Change change) {
    return client
        .change(
            edge,
            change.key + " of " + name.tenant.slug(),
            (it, deadline) ->
                it.management()
                    .databases()
                    .delete(name.tenant.claims, name.text, change.key, deadline)
                    .thenApply(feed::requireDeleted))
        .thenApply(reply -> {
          name.onDelete(change, reply);
          return reply;
        });
  }

  void setReadRegions(Machine edge, Name name, ReadRegions regions) {
    ChangeDatabase.Builder change = ChangeDatabase.newBuilder().setReadRegions(regions);
    client.change(
        edge,
        "give " + name + " the read regions " + regions.getChoice(),
        (it, deadline) ->
            it.management().databases().change(name.tenant.claims, name.text, change, deadline));
  }

  void rotateTokens(Machine edge, Name name) {
    name.hadRotation = true;
    ChangeDatabase.Builder change = ChangeDatabase.newBuilder().setRotateTokens(true);
    client
        .change(
            edge,
            "rotate " + name,
            (it, deadline) ->
                it.management().databases().change(name.tenant.claims, name.text, change, deadline))
        .thenAccept(reply -> {
          if (reply.ok()) {
            Life life = name.life(reply.value());
            life.rotatedAt = Math.min(life.rotatedAt, reply.answeredAt());
          } else if (reply.is(Code.NOT_FOUND)) {
            name.onDenied(reply);
          }
        });
  }

  public CompletableFuture<Reply<ObjectInfo>> describe(Machine edge, Name name) {
    return client
        .call(
            edge,
            "describe " + name,
            OTHER_DEADLINE,
            it -> it.management().databases().describe(name.tenant.claims, name.text))
        .thenApply(reply -> {
          if (reply.ok()) {
            name.onAnswered(name.life(reply.value().getDatabase()), reply);
          } else if (reply.is(Code.NOT_FOUND)) {
            name.onDenied(reply);
          }
          return reply;
        });
  }

  public CompletableFuture<Reply<DatabasePage>> list(Machine edge, Tenant tenant) {
    return client
        .call(
            edge,
            "list " + tenant.slug(),
            OTHER_DEADLINE,
            it -> it.management().databases().list(tenant.claims, "", Databases.MAX_PAGE))
        .thenApply(reply -> {
          if (reply.ok()) {
            Set<Life> listed = new LinkedHashSet<>();
            for (Database database : reply.value().getDatabasesList()) {
              listed.add(tenant.name(database.getName()).life(database.getRoute().getId()));
            }
            tenant.names().forEach(name -> name.onListed(listed, reply));
          }
          return reply;
        });
  }

  public CompletableFuture<Reply<Checkpoint>> checkpoint(
      Machine edge, Tenant tenant, Database database, String name) {
    return client.change(
        edge,
        "checkpoint " + database.getName(),
        (it, deadline) ->
            it.management()
                .checkpoints()
                .create(tenant.claims, database.getName(), name, deadline));
  }

  public CompletableFuture<Reply<CheckpointList>> checkpoints(
      Machine edge, Tenant tenant, Database database) {
    return client.call(
        edge,
        "checkpoints of " + database.getName(),
        OTHER_DEADLINE,
        it -> it.management().checkpoints().list(tenant.claims, database.getName()));
  }

  /** The sum over the tenant's databases, deleted ones included, as the data shards have it. */
  public CompletableFuture<Reply<Usage>> usageByDatabase(Machine edge, Tenant tenant) {
    PeriodQuery.Builder always =
        PeriodQuery.newBuilder()
            .setLedgerShard(tenant.claims.ledgerShard())
            .setAccount(tenant.claims.account())
            .setToHour(Integer.MAX_VALUE);
    BreakdownQuery query = BreakdownQuery.newBuilder().setPeriod(always).build();
    return client.call(
        edge,
        "usage by database of " + tenant.slug(),
        OTHER_DEADLINE,
        it -> it.management().bills().breakdown(query).thenApply(Breakdown::getSum));
  }

  public CompletableFuture<Reply<Usage>> usage(Machine edge, Tenant tenant) {
    return client
        .call(
            edge,
            "usage of " + tenant.slug(),
            OTHER_DEADLINE,
            it -> it.management().accounts().usage(tenant.claims))
        .thenApply(reply -> {
          if (reply.ok()) {
            tenant.onUsage(reply, fleet.healthySince());
          }
          return reply;
        });
  }
}
