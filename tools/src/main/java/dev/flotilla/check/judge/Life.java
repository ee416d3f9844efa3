package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Micros.NEVER;

import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.RecordedCall;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One generation of a name, with bounds on when its object was born and died. A bound is {@code
 * NEVER} if no request gives one.
 *
 * @param ids one, unless every create failed or a promise was broken
 * @param doubtful a create has an unknown outcome, so an object with an unknown id may appear
 */
record Life(
    Name name,
    List<Create> creates,
    List<Delete> deletes,
    Set<String> ids,
    boolean doubtful,
    long earliestBirth,
    long latestBirth,
    long earliestDeath,
    long latestDeath) {

  static Life of(Name name, List<Create> creates, List<Delete> deletes) {
    List<Create> acknowledged = creates.stream().filter(each -> each.exchange().ok()).toList();
    Set<String> settledKeys = acknowledged.stream().map(Create::key).collect(Collectors.toSet());
    List<RecordedCall> births = creates.stream().map(Create::exchange).toList();
    List<RecordedCall> deaths = deletes.stream().map(Delete::exchange).toList();
    // A 409 to a create and a 404 to a delete are acknowledgements too: callers act on them.
    return new Life(
        name,
        creates,
        deletes,
        acknowledged.stream().map(Create::id).collect(Collectors.toSet()),
        creates.stream()
            .anyMatch(each -> each.exchange().unknown() && !settledKeys.contains(each.key())),
        firstEffect(births.stream()),
        firstEnd(births.stream().filter(each -> each.ok() || each.conflict())),
        firstEffect(deaths.stream()),
        firstEnd(deaths.stream().filter(each -> each.ok() || each.notFound())));
  }

  /** When the first of the requests that may have been applied was sent. */
  static long firstEffect(Stream<RecordedCall> exchanges) {
    return exchanges
        .filter(each -> each.ok() || each.unknown())
        .mapToLong(RecordedCall::start)
        .min()
        .orElse(NEVER);
  }

  private static long firstEnd(Stream<RecordedCall> exchanges) {
    return exchanges.mapToLong(RecordedCall::end).min().orElse(NEVER);
  }

  boolean surelyAliveThroughout(RecordedCall exchange) {
    return latestBirth < exchange.start() && exchange.end() < earliestDeath;
  }

  boolean surelyDeadBefore(RecordedCall exchange) {
    return latestDeath < exchange.start();
  }

  boolean maybeAliveDuring(RecordedCall exchange) {
    return earliestBirth <= exchange.end() && (doubtful || !surelyDeadBefore(exchange));
  }

  @Override
  public String toString() {
    return name + " " + ids;
  }
}
