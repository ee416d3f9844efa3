package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.EXPECTED_ERRORS;
import static dev.flotilla.sim.fleet.judge.Check.ISOLATION;
import static dev.flotilla.sim.fleet.judge.Check.NOTHING_AFTER_DELETE;
import static dev.flotilla.sim.fleet.judge.Check.NOTHING_AFTER_ROTATION;
import static dev.flotilla.sim.fleet.judge.Check.ONE_HISTORY;
import static dev.flotilla.sim.fleet.judge.Check.ONE_OBJECT;
import static dev.flotilla.sim.fleet.judge.Check.WORKS_WITHOUT_CENTRE;

import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.Typed;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The kinds of SQL work that callers do, and what each answer tells the checkers. */
public final class Transactions {
  /** While the sites are healthy, a read waits for nothing that could take this long. */
  private static final Duration SLOW_READ = Duration.ofMillis(500);

  private final Fleet fleet;
  private final Map<List<Object>, Access> accesses = new HashMap<>();
  private final Client client;
  private final RandomGenerator random;
  private int thinking;

  public Transactions(Fleet fleet, Client client) {
    this.fleet = fleet;
    this.client = client;
    this.random = fleet.world().random();
  }

  /** Whether a caller is between two requests of a transaction. */
  boolean isThinking() {
    return thinking > 0;
  }

  public CompletableFuture<Ran> read(Machine edge, Target target) {
    return read(edge, target, List.of(Sql.READ));
  }

  /** The last of {@code statements} is {@link Sql#READ}. */
  public CompletableFuture<Ran> read(Machine edge, Target target, List<Stmt> statements) {
    return run(edge, target, "read", "", statements, /* close= */ true)
        .thenApply(ran -> {
          Reply<?> reply = ran.reply();
          WORKS_WITHOUT_CENTRE.require(
              reply.sentAt() < fleet.healthySince()
                  || reply.answeredAt() - reply.sentAt() < SLOW_READ.toNanos(),
              "%s was kept waiting",
              reply);
          return observe(ran);
        });
  }

  /** A transaction of two rows in one request. */
  public CompletableFuture<Ran> write(Machine edge, Target target, int size) {
    Write write = target.name().tenant.newWrite(target.name(), 2);
    List<Stmt> statements =
        List.of(
            Sql.BEGIN_IMMEDIATE,
            Sql.CREATE,
            Sql.append(write, size),
            Sql.resize(random.nextInt(1_000), random.nextInt(200)),
            Sql.READ,
            Sql.COMMIT);
    return writeAtOnce(edge, target, write, statements, Sql.COMMIT);
  }

  /** One row in autocommit, and then a read. */
  public CompletableFuture<Ran> insert(Machine edge, Target target, int size) {
    Write write = target.name().tenant.newWrite(target.name(), 1);
    Stmt append = Sql.append(write, size);
    return writeAtOnce(edge, target, write, List.of(append, Sql.READ), append);
  }

  /** Sends one write several times under one idempotency key. It must be applied at most once. */
  void writeRepeatedly(Life life, int size) {
    Write write = life.name.tenant.newWrite(life.name, 1);
    Target target = Target.byToken(life).withKey(write.toString());
    List<Stmt> statements =
        List.of(Sql.BEGIN_IMMEDIATE, Sql.CREATE, Sql.append(write, size), Sql.READ, Sql.COMMIT);
    long firstSentAt = client.stamp();
    write.onCommitSent(firstSentAt);
    Runnable attempt =
        () ->
            run(fleet.anyEdge(), target, "keyed write " + write, "", statements, /* close= */ true)
                .thenAccept(ran -> {
                  if (ran.didAll()) {
                    life.observe(ran.log(), ran.reply().asIfSentAt(firstSentAt));
                  }
                });
    for (int i = random.nextInt(2, 5); i > 0; i--) {
      think(attempt);
    }
  }

  /** A read, a write and a commit, in three requests on one stream. */
  void interact(Machine edge, Target target, int size) {
    Stmt begin = random.nextBoolean() ? Sql.BEGIN : Sql.BEGIN_IMMEDIATE;
    run(edge, target, "begin", "", List.of(begin, Sql.READ), /* close= */ false)
        .thenApply(this::observe)
        .thenAccept(first -> {
          if (first.did(begin)) {
            think(() -> appendWithin(edge, target, first, size));
          }
        });
  }

  private void appendWithin(Machine edge, Target target, Ran first, int size) {
    Write write = target.name().tenant.newWrite(target.name(), 1);
    List<Stmt> statements = List.of(Sql.CREATE, Sql.append(write, size), Sql.READ);
    run(edge, target, "append " + write, first.baton(), statements, /* close= */ false)
        .thenAccept(second -> {
          if (second.didAll()) {
            List<Write> before = second.log().subList(0, second.log().size() - 1);
            ISOLATION.require(
                second.life() == first.life()
                    && (first.foundNoTable() || first.log().equals(before)),
                "%s found %s after %s",
                second.reply(),
                second.log(),
                first.log());
            second.life().observe(before, second.reply());
            think(() -> finish(edge, target, second, write));
          } else if (second.reply().ok()) {
            // After a limit has rolled a transaction back, only a ROLLBACK carries on.
            Stmt next = second.wasInterrupted() ? Sql.ROLLBACK : Sql.NOTHING;
            run(edge, target, "close", second.baton(), List.of(next), true);
          } else if (random.nextBoolean()) {
            // The transaction may be lost. If this ran in autocommit, readers would see it.
            think(() -> appendWithin(fleet.anyEdge(), target, first, size));
          }
        });
  }

  private void finish(Machine edge, Target target, Ran appended, Write write) {
    switch (random.nextInt(12)) {
      case 0 -> {} // Abandoned, with the write lock held.
      case 1 -> run(edge, target, "rollback", appended.baton(), List.of(Sql.ROLLBACK), true);
      default -> {
        write.onCommitSent(client.stamp());
        run(edge, target, "commit " + write, appended.baton(), List.of(Sql.COMMIT), true)
            .thenAccept(commit -> {
              if (commit.didAll()) {
                commit.life().observe(appended.log(), commit.reply());
              } else if (!commit.reply().unknown()) {
                write.onRefused(commit.reply());
              }
            });
      }
    }
  }

  private CompletableFuture<Ran> writeAtOnce(
      Machine edge, Target target, Write write, List<Stmt> statements, Stmt commit) {
    write.onCommitSent(client.stamp());
    return run(edge, target, "write " + write, "", statements, /* close= */ true)
        .thenApply(ran -> {
          if (!ran.did(commit) && !ran.reply().unknown()) {
            write.onRefused(ran.reply());
          } else if (ran.did(Sql.READ)) {
            ONE_HISTORY.require(ran.log().contains(write), "%s lacks its write", ran.reply());
          }
          return ran.did(commit) || ran.foundNoTable() ? observe(ran) : ran;
        });
  }

  private Ran observe(Ran ran) {
    if (ran.did(Sql.READ) || ran.foundNoTable()) {
      ran.life().observe(ran.log(), ran.reply());
    }
    return ran;
  }

  private CompletableFuture<Ran> run(
      Machine edge, Target target, String what, String baton, List<Stmt> chain, boolean close) {
    List<StreamRequest> requests =
        close ? List.of(Sql.chain(chain), Sql.CLOSE) : List.of(Sql.chain(chain));
    Buffer encoded = Typed.encode(requests);
    Queries.Caller caller = new Queries.Caller(target.key(), () -> true);
    return client
        .query(
            edge,
            what + " in " + target,
            it -> it.run(accessOf(edge, target), baton, encoded, caller))
        .thenApply(reply ->
            reply.ok()
                ? onAnswer(target, chain, reply, fleet.sessions().leaderRanAt(encoded))
                : onFailure(target, chain, reply, !baton.isEmpty()));
  }

  /** It is kept, as an edge keeps it, so that later queries go by the route that it remembers. */
  private Access accessOf(Machine edge, Target target) {
    return accesses.computeIfAbsent(List.of(edge, target.withKey("")), _ -> target.access());
  }

  private Ran onAnswer(
      Target target, List<Stmt> chain, Reply<Queries.Result> reply, long leaderRanAt) {
    Life life = target.name().life(reply.value().databaseId());
    ONE_OBJECT.require(target.life() == null || target.life() == life, "%s is %s", reply, life);
    NOTHING_AFTER_ROTATION.require(
        target.life() == null || target.generation() > 0 || reply.sentAt() < life.rotatedAt,
        "%s took a token that was rotated",
        reply);
    NOTHING_AFTER_DELETE.require(
        leaderRanAt <= life.deletedAt, "%s was run by its leader after the delete", reply);
    target.name().onAnswered(life, reply);
    Ran ran = new Ran(chain, reply, life);
    EXPECTED_ERRORS.require(
        ran.didAll()
            || ran.foundNoTable()
            || ran.error().getCode().startsWith("SQLITE_BUSY")
            || ran.wasInterrupted()
            || (ran.wasBlocked() && target.name().tenant.hadLimit),
        "%s: %s",
        reply,
        ran.error());
    return ran;
  }

  private Ran onFailure(
      Target target, List<Stmt> chain, Reply<Queries.Result> reply, boolean onStream) {
    if (target.life() != null && (reply.is(Code.NOT_FOUND) || reply.is(Code.FORBIDDEN))) {
      target.name().onDenied(target.life(), reply);
    } else if (reply.is(Code.NOT_FOUND)) {
      target.name().onDenied(reply);
    } else if (reply.is(Code.UNAUTHORIZED)) {
      EXPECTED_ERRORS.require(target.life() != null && target.name().hadRotation, "%s", reply);
    } else if (fleet.healthySince() < reply.sentAt()) {
      WORKS_WITHOUT_CENTRE.require(onStream && reply.is(Code.STREAM_EXPIRED), "%s", reply);
    }
    return new Ran(chain, reply, null);
  }

  private void think(Runnable next) {
    long mostMicros = random.nextInt(8) == 0 ? 1_500_000 : 20_000;
    thinking++;
    fleet
        .world()
        .after(
            Duration.ofNanos(random.nextLong(mostMicros) * 1_000),
            () -> {
              thinking--;
              next.run();
            });
  }
}
