package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.judge.Check.EXPECTED_ERRORS;
import static dev.flotilla.sim.fleet.judge.Check.NO_HUNG_CALL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes calls to edges, from outside every partition, and sees that each one is answered. */
public final class Client {
  public static final Duration CHANGE_DEADLINE = Duration.ofSeconds(3);
  public static final Duration OTHER_DEADLINE = Duration.ofSeconds(45);

  private static final Logger LOG = LoggerFactory.getLogger(Client.class);
  private static final Duration SWEEP = Duration.ofMillis(100);
  private static final Set<Code> NEVER_DESERVED =
      EnumSet.of(Code.INTERNAL, Code.BAD_REQUEST, Code.SQLITE_INTERRUPT, Code.TOO_LARGE);

  private final Fleet fleet;
  private final World world;
  private final Set<Pending<?>> pending = new LinkedHashSet<>();
  private Consumer<Reply<?>> observer = _ -> {};
  private long lastStamp;
  private long orphansEndAt;
  private long calls;
  private long successes;

  public Client(Fleet fleet) {
    this.fleet = fleet;
    this.world = fleet.world();
    sweep();
  }

  /** A call whose time runs from now, even if its edge is paused. */
  public <T> CompletableFuture<Reply<T>> change(
      Machine chosen, String what, BiFunction<Edge, Deadline, CompletableFuture<T>> action) {
    // Deadlines rest on their edge's clock, as the fault model says, and reads do not.
    Machine edge = chosen.name().equals(Scenario.UNSTEADY) ? fleet.edges().getFirst() : chosen;
    Deadline deadline = edge.isUp() ? new Deadline(edge.context().loop()) : null;
    return call(edge, what, CHANGE_DEADLINE, it -> action.apply(it, deadline));
  }

  /** The future never fails. An edge that is down refuses, and one that dies leaves it unknown. */
  public <T> CompletableFuture<Reply<T>> call(
      Machine edge, String what, Duration deadline, Function<Edge, CompletableFuture<T>> action) {
    return send(
        edge,
        what,
        deadline,
        () -> completedFuture(fleet.edge(edge)).thenComposeAsync(action, edge.context().loop()));
  }

  /** A call that enters where a real client's query does: on a loop that serves clients. */
  public CompletableFuture<Reply<Queries.Result>> query(
      Machine edge, String what, Function<ClientLoop, CompletableFuture<Queries.Result>> action) {
    return send(
        edge,
        what,
        OTHER_DEADLINE,
        () -> {
          ClientLoop entrance = fleet.anyClientLoop(edge);
          return completedFuture(entrance).thenComposeAsync(action, entrance.context().loop());
        });
  }

  private <T> CompletableFuture<Reply<T>> send(
      Machine edge, String what, Duration deadline, Supplier<CompletableFuture<T>> start) {
    Pending<T> call = new Pending<>(edge, what + " at " + edge.name(), deadline);
    calls++;
    pending.add(call);
    if (edge.isUp()) {
      start
          .get()
          .whenComplete(
              (value, thrown) -> call.finish(value, thrown == null ? null : Failure.of(thrown)));
    } else {
      call.finish(null, Code.UNREACHABLE.because("the edge is down"));
    }
    return call.reply;
  }

  /** Shows {@code next} each reply, in place of any earlier observer. */
  public void observe(Consumer<Reply<?>> next) {
    observer = next;
  }

  public int inFlight() {
    return pending.size();
  }

  /** A change outlives an edge that dies, so it gets the time that a live edge would give it. */
  void awaitOrphanedChanges() {
    if (orphansEndAt > world.nanos()) {
      world.runFor(Duration.ofNanos(orphansEndAt - world.nanos()));
    }
  }

  long calls() {
    return calls;
  }

  long successes() {
    return successes;
  }

  /** The true time, nudged so that it orders everything that the client does. */
  public long stamp() {
    lastStamp = Math.max(lastStamp + 1, world.nanos());
    return lastStamp;
  }

  private void sweep() {
    for (Pending<?> call : List.copyOf(pending)) {
      if (!call.edge.isUp() || call.edge.context() != call.process) {
        if (call.deadline.equals(CHANGE_DEADLINE)) {
          orphansEndAt = Math.max(orphansEndAt, call.sentAt + CHANGE_DEADLINE.toNanos());
        }
        call.finish(null, Code.OUTCOME_UNKNOWN.because("the edge died"));
      } else if (!call.edge.isPaused()) {
        call.checkInTime();
      }
    }
    world.after(SWEEP, this::sweep);
  }

  private final class Pending<T> {
    final CompletableFuture<Reply<T>> reply = new CompletableFuture<>();
    final long sentAt = stamp();
    final Machine edge;
    final NodeContext process;
    final String what;
    final Duration deadline;

    Pending(Machine edge, String what, Duration deadline) {
      this.edge = edge;
      this.process = edge.context();
      this.what = what;
      this.deadline = deadline;
    }

    void checkInTime() {
      long waited = world.nanos() - Math.max(sentAt, edge.resumedAtNanos());
      NO_HUNG_CALL.require(
          waited <= deadline.toNanos(), "%s, sent at %s s, has no answer", what, sentAt / 1e9);
    }

    void finish(T value, Failure failure) {
      world.after(Duration.ZERO, () -> deliver(value, failure));
    }

    private void deliver(T value, Failure failure) {
      if (!pending.remove(this)) {
        return;
      }
      Reply<T> result = new Reply<>(what, sentAt, stamp(), value, failure);
      LOG.debug("{}", result);
      if (result.ok()) {
        successes++;
      } else {
        EXPECTED_ERRORS.require(!NEVER_DESERVED.contains(failure.code()), "%s", result);
      }
      observer.accept(result);
      reply.complete(result);
    }
  }
}
