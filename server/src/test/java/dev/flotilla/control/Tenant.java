package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.routing.ListDatabases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One caller who creates and deletes databases in turn, through any control node, and checks after
 * each answer that no routing replica contradicts it.
 */
final class Tenant {
  private final CatalogRig rig;
  private final RandomGenerator random;
  private final String prefix;

  /** With keys it repeats each call until it is answered, and so can use one name throughout. */
  private final boolean usesKeys;

  private int turn;
  private boolean stopping;

  final List<Database> alive = new ArrayList<>();
  final Set<String> doubtful = new HashSet<>();
  int answers;
  boolean stopped;

  Tenant(CatalogRig rig, String prefix, boolean usesKeys) {
    this.rig = rig;
    this.random = rig.world.random();
    this.prefix = prefix;
    this.usesKeys = usesKeys;
  }

  void start() {
    turn++;
    if (stopping) {
      stopped = true;
    } else {
      create(usesKeys ? prefix : prefix + "-" + turn);
    }
  }

  void stop() {
    stopping = true;
  }

  private void create(String name) {
    CreateDatabase.Builder create = rig.creating(name).setIdempotencyKey(key());
    then(
        rig.call(any(rig.controls), ControlCalls.CREATE_DATABASE, create.build()),
        database -> {
          assertThat(rig.shards.holds(database)).as("created " + name).isTrue();
          alive.add(database);
          verify(
              database,
              true,
              usesKeys || random.nextBoolean() ? () -> delete(database) : () -> keep(database));
        },
        failure -> {
          assertThat(failure.code().httpStatus()).as(failure.getMessage()).isIn(503, 504);
          if (usesKeys) {
            create(name);
          } else {
            if (failure.mayHaveApplied()) {
              doubtful.add(name);
            }
            start();
          }
        });
  }

  /** A database that stays must conflict with a second create, whichever node takes that. */
  private void keep(Database database) {
    then(
        rig.call(
            any(rig.controls),
            ControlCalls.CREATE_DATABASE,
            rig.creating(database.getName()).build()),
        twin -> assertThat(twin).as("a second database of one name").isNull(),
        _ -> start());
  }

  private void delete(Database database) {
    DeleteDatabase.Builder delete = rig.deleting(database.getName()).setIdempotencyKey(key());
    Runnable deleted =
        () -> {
          assertThat(rig.shards.holds(database)).as("deleted " + database.getName()).isFalse();
          alive.remove(database);
          verify(database, false, this::start);
        };
    then(
        rig.call(any(rig.controls), ControlCalls.DELETE_DATABASE, delete.build()),
        answer -> {
          assertThat(answer.getDatabase()).isEqualTo(database);
          deleted.run();
        },
        failure -> {
          if (failure.code() == Code.NOT_FOUND && !usesKeys) {
            deleted.run();
          } else {
            assertThat(failure.code().httpStatus()).as(failure.getMessage()).isIn(503, 504);
            delete(database);
          }
        });
  }

  private void verify(Database database, boolean exists, Runnable next) {
    answers++;
    String name = database.getName();
    ListDatabases list =
        ListDatabases.newBuilder()
            .setAccount(database.getAccount())
            .setAfterName(name.substring(0, name.length() - 1))
            .build();
    Runnable lookUp =
        () ->
            then(
                rig.askAfterRound(any(rig.replicas), name),
                found -> {
                  if (exists && found.getComplete()) {
                    assertThat(found.getDatabasesList()).contains(database);
                  }
                  next.run();
                },
                _ -> next.run());
    then(
        rig.call(any(rig.replicas), RoutingCalls.LIST, list),
        page -> {
          assertThat(page.getDatabasesList().contains(database))
              .as("listed " + name)
              .isEqualTo(exists);
          lookUp.run();
        },
        _ -> lookUp.run());
  }

  /** Goes on in a task of the world, where a failed assertion ends the run. */
  private <T> void then(
      CompletableFuture<T> call, Consumer<T> onAnswer, Consumer<Failure> onFailure) {
    call.whenComplete((answer, thrown) -> {
      Duration pause = Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(300));
      rig.world.after(
          pause,
          thrown == null
              ? () -> onAnswer.accept(answer)
              : () -> onFailure.accept(Failure.of(thrown)));
    });
  }

  private String key() {
    return usesKeys ? "key-" + turn : "";
  }

  private String any(List<String> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
