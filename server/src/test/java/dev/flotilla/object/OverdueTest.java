package dev.flotilla.object;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Undoing;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A request whose worker is still busy three seconds after its time. */
class OverdueTest extends OneDatabase {
  private static final String ENDLESS =
      "WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n) INSERT INTO t SELECT * FROM n";

  @Test
  void oneThatIsRollingBackIsWaitedFor() {
    var answer = sendOverdue(Undoing::note);

    assertThat(world.await(answer).getResults(0).getError().getCode())
        .isEqualTo("SQLITE_INTERRUPT");
  }

  @Test
  void oneThatHasRunAwayIsAbandoned() {
    var failure = world.awaitFailure(sendOverdue(() -> {}));

    assertThat(failure.code()).isEqualTo(Code.SQLITE_INTERRUPT);
    assertThat(failure).hasMessageContaining("could not be interrupted");
  }

  @Test
  void theDatabasesOtherStreamsOutliveIt() {
    String baton = rig.run(rig.open(database, "CREATE TEMP TABLE mine (v)")).getBaton();

    assertThat(world.awaitFailure(sendOverdue(() -> {})).code()).isEqualTo(Code.SQLITE_INTERRUPT);

    rig.run(rig.query(database, "SELECT * FROM mine", INSERT).setBaton(baton));
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aRollbackIsSeen() {
    rig.run(database, INSERT);
    var _ = Undoing.takeNote(Thread.currentThread());
    rig.run(database, COUNT);
    assertThat(Undoing.takeNote(Thread.currentThread())).isFalse();

    rig.run(database, "BEGIN", INSERT, "ROLLBACK");
    assertThat(Undoing.takeNote(Thread.currentThread())).isTrue();
  }

  private CompletableFuture<Answer> sendOverdue(Runnable step) {
    var answer = rig.send(rig.query(database, ENDLESS));
    rig.duringNextTurn(() -> {
      for (long millis = 0; millis < Limits.DEFAULT.requestMillis() + 3_000; millis += 500) {
        step.run();
        world.runFor(Duration.ofMillis(500));
      }
    });
    return answer;
  }
}
