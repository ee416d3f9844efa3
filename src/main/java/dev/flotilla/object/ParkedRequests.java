package dev.flotilla.object;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * The loop's watch over an object's requests that wait for the write lock.
 *
 * <p>A queued {@code BEGIN} whose client has gone would get the lock, and hold it for the whole
 * idle limit while more clients gave up behind it. So while the queue lasts, the edges are asked
 * which of its requests anyone still waits for, and the others are dropped.
 */
final class ParkedRequests {
  /** How often the engine looks at their deadlines and at the log's backlog. */
  private static final Duration POLL = Duration.ofMillis(10);

  private static final int POLLS_PER_ROLL_CALL = 50;
  private static final Duration ROLL_CALL_TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final Engine engine;
  private final Set<Request> parked = new LinkedHashSet<>(0);
  private boolean polling;

  ParkedRequests(NodeContext context, Engine engine) {
    this.context = context;
    this.engine = engine;
  }

  void add(Request request) {
    parked.add(request);
    if (!polling) {
      polling = true;
      pollLater(1);
    }
  }

  void remove(Request request) {
    parked.remove(request);
  }

  void clear() {
    parked.clear();
  }

  private void pollLater(int count) {
    context.loop().schedule(POLL, () -> poll(count));
  }

  private void poll(int count) {
    polling = !parked.isEmpty();
    if (!polling) {
      return;
    }
    engine.poke();
    if (count % POLLS_PER_ROLL_CALL == 0) {
      parked.stream()
          .collect(groupingBy(request -> request.query.getEdgeNode(), TreeMap::new, toList()))
          .forEach(this::callRoll);
    }
    pollLater(count + 1);
  }

  /** An edge that does not answer could not pass a reply on either. */
  private void callRoll(String edge, List<Request> requests) {
    Attempts.Builder asked = Attempts.newBuilder();
    requests.forEach(request -> asked.addAttempts(request.query.getAttempt()));
    context
        .network()
        .call(edge, EdgeCalls.AWAITED, asked.build(), ROLL_CALL_TIMEOUT)
        .exceptionally(_ -> Attempts.getDefaultInstance())
        .thenAccept(answer -> {
          Set<Attempt> awaited = new HashSet<>(answer.getAttemptsList());
          for (Request request : requests) {
            if (!awaited.contains(request.query.getAttempt())) {
              engine.drop(
                  request, Code.UNAVAILABLE.because("a queued write lost touch with its client"));
            }
          }
        });
  }
}
