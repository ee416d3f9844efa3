package dev.flotilla.fleet;

import static java.util.stream.Collectors.joining;

import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.transport.Hello;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Notices a peer that runs twice, as a pod does that wakes beside its successor. Each of the two
 * ends the other's connections by dialling, so they dial in turn. After a restart, the earlier
 * process never dials again. Use it on the loop.
 */
public final class Twins {
  private static final Duration MEMORY = Duration.ofSeconds(30);

  private record Caller(long process, String address) {}

  private record Callers(Caller last, long processBefore) {}

  private record ObservedCommit(String addresses, long nanos) {}

  private final LongSupplier nanoTime;
  private final Map<String, Callers> callers = new HashMap<>();
  private final Map<String, ObservedCommit> observedCommits = new TreeMap<>();

  public Twins(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  public void onDialled(Hello hello, String address) {
    Caller caller = new Caller(hello.getProcess(), address);
    Callers known = callers.putIfAbsent(hello.getFrom(), new Callers(caller, caller.process));
    if (known == null || known.last.process == caller.process) {
      return;
    }
    if (known.processBefore == caller.process) {
      String addresses = Stream.of(address, known.last.address).sorted().collect(joining(" and "));
      observedCommits.put(hello.getFrom(), new ObservedCommit(addresses, nanoTime.getAsLong()));
    }
    callers.put(hello.getFrom(), new Callers(caller, known.last.process));
  }

  public void describe(NodeStatus.Builder status) {
    observedCommits.values().removeIf(it -> nanoTime.getAsLong() - it.nanos > MEMORY.toNanos());
    observedCommits.forEach((node, it) ->
        status.addStuck(
            "node %s runs twice, at %s; stop the earlier one".formatted(node, it.addresses)));
  }
}
