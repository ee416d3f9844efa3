package dev.flotilla.check.judge;

import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.ok;

import dev.flotilla.check.history.Operation.JobEnd;
import dev.flotilla.check.history.Operation.JobRows;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MigrationRulesTest {
  private static Story ended(String outcome, long times, long repeats) {
    int done = outcome.equals("done") ? 1 : 0;
    return new Story()
        .add(new JobEnd(ok(1), 1, "done", 1, done, Map.of(NAME.database(), outcome)))
        .add(new JobRows(ok(2), NAME, 1, times, repeats));
  }

  @Test
  void aDatabaseThatIsDoneHasHadTheJobOnce() {
    ended("done", 1, 0).isSound();
    ended("done", 0, 0).breaks(Judge.JOBS, "not applied 1 times");
    ended("done", 2, 1).breaks(Judge.JOBS, "not applied 1 times");
    ended("done", 1, 1).breaks(Judge.JOBS, "applied twice");
  }

  @Test
  void oneThatFailedIsUnchangedUntilARetry() {
    ended("failed", 1, 0).breaks(Judge.JOBS, "not applied 0 times");
    ended("failed", 0, 0)
        .add(new JobEnd(ok(3), 1, "done", 1, 1, Map.of(NAME.database(), "done")))
        .add(new JobRows(ok(4), NAME, 1, 1, 0))
        .isSound();
  }

  @Test
  void aJobEndsAndAccountsForEveryDatabase() {
    ended("skipped", 0, 0).breaks(Judge.JOBS, "left a database out");
    new Story().add(new JobEnd(ok(1), 1, "done", 1, 0, Map.of())).breaks(Judge.JOBS, "left a");
    new Story().add(new JobEnd(ok(1), 1, "stopped", 1, 1, Map.of())).breaks(Judge.JOBS, "count");
    new Story().add(new JobEnd(ok(1), 1, "", 1, 0, Map.of())).breaks(Judge.JOBS, "never ended");
  }
}
