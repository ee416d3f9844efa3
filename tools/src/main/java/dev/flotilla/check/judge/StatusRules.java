package dev.flotilla.check.judge;

import static java.util.stream.Collectors.toSet;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.RecordedCall;
import java.util.List;
import java.util.Set;

/** A status with nothing stuck means that any one node may stop. */
final class StatusRules {
  /** An election, on a slow machine. */
  private static final long FAILOVER = 4 * Micros.SECOND;

  /** How old the status may be that a fault is held against. */
  private static final long RECENT = Micros.SECOND;

  private StatusRules() {}

  static void cleanStatus(Evidence evidence, JudgeVerdict verdict) {
    List<StatusReading> clean =
        evidence.all(StatusReading.class).stream().filter(StatusReading::clean).toList();
    for (StatusReading reading : clean) {
      verdict.expect(
          reading.shortShards().isEmpty(), "clean, though shards lack a member: %s", reading);
    }
    for (Fault fault : evidence.timeline().nodeFaults()) {
      boolean wasClean =
          clean.stream()
              .map(StatusReading::exchange)
              .anyMatch(asked ->
                  asked.end() < fault.start()
                      && fault.start() - asked.start() < RECENT
                      && evidence.timeline().isOnlyFault(fault, asked.start()));
      if (wasClean) {
        judgeReads(evidence, fault, verdict);
      }
    }
  }

  /** The node may be an edge itself, and may have been cut off while it ran. */
  private static void judgeReads(Evidence evidence, Fault fault, JudgeVerdict verdict) {
    Set<String> failingEdges =
        evidence.all(Transaction.class).stream()
            .filter(read -> read.appends().isEmpty())
            .map(read -> read.exchanges().getFirst())
            .filter(first ->
                first.start() > fault.start() + FAILOVER && first.start() + FAILOVER < fault.end())
            .filter(first -> first.inconclusive() || first.micros() > FAILOVER)
            .map(RecordedCall::edge)
            .collect(toSet());
    verdict.expect(
        failingEdges.size() <= 1,
        "the status was clean, yet reads failed at %s during: %s",
        failingEdges,
        fault.description());
  }
}
