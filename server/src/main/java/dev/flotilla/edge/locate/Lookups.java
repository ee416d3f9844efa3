package dev.flotilla.edge.locate;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.routing.Candidates;
import dev.flotilla.wire.routing.Lookup;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers look-ups of one kind into few calls to a routing replica.
 *
 * <p>A request shares only a call that has not been sent yet. So the round that answers it starts
 * after it arrived, and has seen every create that was acknowledged by then.
 */
final class Lookups {
  enum Kind {
    MAP,
    /** The wait ends as soon as the name has a route that has not been tried. */
    ROUND,
    WHOLE_ROUND
  }

  private static final int NAMES_PER_CALL = 256;
  private static final int CALLS_IN_FLIGHT = 32;

  /** One account may have half of them. */
  private static final int WAITING_NAMES = 32_768;

  /** The requests that wait for one name, and the routes that any of them has tried. */
  private record Waiters(CompletableFuture<Candidates> answer, Set<Long> tried) {}

  private final Loop loop;
  private final Reads reads;
  private final Kind kind;
  private final Counter calls;
  private final LinkedHashMap<DatabaseName, Waiters> waiting = new LinkedHashMap<>();
  private final Places places =
      new Places(
          WAITING_NAMES, FairShare.HALF, "too many of the account's names are being looked up");
  private int inFlight;

  Lookups(NodeContext context, Reads reads, Kind kind) {
    this.loop = context.loop();
    this.reads = reads;
    this.kind = kind;
    this.calls =
        context
            .metrics()
            .counter("flotilla.edge.lookups", "kind", kind == Kind.MAP ? "map" : "round");
  }

  CompletableFuture<Candidates> find(DatabaseName name, Set<Long> tried) {
    if (!waiting.containsKey(name)) {
      try {
        places.take(Tenant.of(name.account()));
      } catch (Failure refusal) {
        return failedFuture(refusal);
      }
    }
    if (waiting.isEmpty()) {
      loop.execute(this::flush);
    }
    Waiters waiters =
        waiting.computeIfAbsent(
            name, _ -> new Waiters(new CompletableFuture<>(), new LinkedHashSet<>()));
    waiters.tried().addAll(tried);
    return waiters.answer();
  }

  private void flush() {
    while (!waiting.isEmpty() && inFlight < CALLS_IN_FLIGHT) {
      sendBatch();
    }
  }

  private void sendBatch() {
    Lookup.Builder lookup =
        Lookup.newBuilder().setAfterRound(kind != Kind.MAP).setWholeRound(kind == Kind.WHOLE_ROUND);
    List<CompletableFuture<Candidates>> answers = new ArrayList<>();
    while (!waiting.isEmpty() && answers.size() < NAMES_PER_CALL) {
      Map.Entry<DatabaseName, Waiters> next = waiting.pollFirstEntry();
      places.giveBack(Tenant.of(next.getKey().account()));
      lookup.addNamesBuilder().setAccount(next.getKey().account()).setName(next.getKey().name());
      lookup.addAllKnown(next.getValue().tried());
      answers.add(next.getValue().answer());
    }
    inFlight++;
    calls.increment();
    reads
        .fromRouting(RoutingCalls.LOOKUP, lookup.build())
        .thenAccept(located -> {
          for (int i = 0; i < answers.size(); i++) {
            answers.get(i).complete(located.getAnswers(i));
          }
        })
        .whenComplete((_, thrown) -> {
          if (thrown != null) {
            answers.forEach(answer -> answer.completeExceptionally(thrown));
          }
          inFlight--;
          loop.execute(this::flush);
        });
  }
}
