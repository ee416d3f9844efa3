package dev.flotilla.check.judge;

import static java.util.Objects.requireNonNull;

import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.JobEnd;
import dev.flotilla.check.history.Operation.JobRows;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** A job ends, and has then been applied exactly once to the databases that it calls done. */
final class MigrationRules {
  private static final String DONE = "done";

  private MigrationRules() {}

  /** One client runs the jobs, so each reading of rows belongs to the end that came before it. */
  static void exactlyOnce(Evidence evidence, JudgeVerdict verdict) {
    Map<Long, JobEnd> latest = new HashMap<>();
    for (Operation operation : evidence.all(Operation.class)) {
      if (operation instanceof JobEnd end) {
        latest.put(end.job(), end);
        judgeEnd(end, verdict);
      } else if (operation instanceof JobRows rows && rows.exchange().ok()) {
        JobEnd end = requireNonNull(latest.get(rows.job()));
        int due = DONE.equals(end.results().get(rows.name().database())) ? 1 : 0;
        verdict.expect(rows.times() == due, "not applied %s times after %s: %s", due, end, rows);
        verdict.expect(rows.repeats() == 0, "some job was applied twice: %s", rows);
      }
    }
  }

  private static void judgeEnd(JobEnd end, JudgeVerdict verdict) {
    verdict.expect(!end.status().isEmpty(), "it never ended: %s", end);
    Collection<String> outcomes = end.results().values();
    verdict.expect(
        Collections.frequency(outcomes, DONE) == end.done(), "its count is wrong: %s", end);
    verdict.expect(
        !outcomes.contains("skipped")
            && (!end.status().equals(DONE) || outcomes.size() == end.databases()),
        "it left a database out: %s",
        end);
  }
}
