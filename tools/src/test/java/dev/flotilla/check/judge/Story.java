package dev.flotilla.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.Transaction.Step;
import dev.flotilla.check.history.RecordedCall;
import java.util.ArrayList;
import java.util.List;

/**
 * A written-out record of one name, whose first object is {@link #ID} and exists from the start.
 * Times are in seconds, and a request takes half of one.
 */
final class Story {
  static final String ACCOUNT = "acme";
  static final Name NAME = new Name(ACCOUNT, "db");
  static final String ID = "first";
  static final String EDGE = "edge:1";
  static final long BYTES = 4096;

  private final List<Operation> history = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();

  Story() {
    create(ok(0), 0, "create-0", ID);
  }

  static RecordedCall exchange(double start, double end, int status, String code) {
    return new RecordedCall(EDGE, micros(start), micros(end), status, code, "", ID, true);
  }

  static RecordedCall ok(double start) {
    return status(start, 200);
  }

  static RecordedCall status(double start, int status) {
    return exchange(start, start + 0.5, status, status == 200 ? "" : "ERROR");
  }

  static Step saw(long position, long value) {
    return new Step(false, position, value);
  }

  static Step put(long position, long value) {
    return new Step(true, position, value);
  }

  private static long micros(double seconds) {
    return (long) (seconds * Micros.SECOND);
  }

  Story add(Operation operation) {
    history.add(operation);
    return this;
  }

  Story create(RecordedCall exchange, int generation, String key, String id) {
    return add(new Create(exchange, NAME, generation, key, id));
  }

  Story delete(RecordedCall exchange, int generation, String key) {
    return add(new Delete(exchange, NAME, generation, key));
  }

  Story lookUp(RecordedCall exchange, String id) {
    return add(new Lookup(exchange, NAME, Lookup.Way.GET, id));
  }

  Story commit(RecordedCall exchange, Step... steps) {
    return transaction(List.of(exchange), Outcome.COMMITTED, steps);
  }

  Story transaction(List<RecordedCall> exchanges, Outcome outcome, Step... steps) {
    List<Long> appends = List.of(steps).stream().filter(Step::appended).map(Step::value).toList();
    return add(
        new Transaction(exchanges, NAME, ID, appends, appends.size(), List.of(steps), outcome));
  }

  /** A write whose reply showed nothing. */
  Story attempt(RecordedCall exchange, Outcome outcome, Long... values) {
    return add(
        new Transaction(
            List.of(exchange), NAME, ID, List.of(values), values.length, List.of(), outcome));
  }

  Story audit(double start, Long... log) {
    return add(new Audit(ok(start), NAME, ID, List.of(log), List.of(), BYTES));
  }

  Story fault(Fault.Scope scope, double start, double end, String... stoppedEdges) {
    faults.add(
        new Fault("a fault", scope, micros(start), micros(end), List.of(stoppedEdges), List.of()));
    return this;
  }

  Story faultAt(Fault.Scope scope, double start, double end, Fault.Node... nodes) {
    faults.add(new Fault("a fault", scope, micros(start), micros(end), List.of(), List.of(nodes)));
    return this;
  }

  /** No judge objects, but for the one that wants a longer story. */
  void isSound() {
    Verdicts report = Verdicts.of(history, faults);
    report
        .verdicts()
        .forEach((judge, verdict) -> {
          if (judge != Judge.PROGRESS) {
            assertThat(verdict.examples()).as("%s", judge).isEmpty();
          }
        });
  }

  void breaks(Judge judge, String complaint) {
    Verdicts report = Verdicts.of(history, faults);
    assertThat(report.passed()).isFalse();
    assertThat(report.verdicts().get(judge).examples())
        .anyMatch(example -> example.contains(complaint));
  }
}
