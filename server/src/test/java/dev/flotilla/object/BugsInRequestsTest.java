package dev.flotilla.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop.StateInDoubt;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An exception on a host's loop fails the request that met it, and is logged. */
class BugsInRequestsTest extends OneDatabase {
  private final RuntimeException bug = new NullPointerException("planted");
  private AtomicInteger logged;

  @BeforeEach
  void warmUp() {
    rig.run(database, INSERT, "DELETE FROM t");
    logged = world.expectLogged(bug);
  }

  @Test
  void aNewRequestFailsAlone() {
    Database other = rig.create();
    String baton = rig.run(rig.open(other, "BEGIN", "CREATE TABLE t(v)")).getBaton();
    rig.plant(bug);

    assertThat(world.awaitFailure(rig.send(rig.query(database, INSERT))).code())
        .isEqualTo(Code.INTERNAL);

    assertThat(logged).hasValue(1);
    rig.run(rig.query(other, "COMMIT").setBaton(baton));
    rig.run(database, INSERT);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void oneThatHasTheLockGivesItUpAndThoseBehindItAreSentAgain() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var first = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(10));
    var second = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(10));
    rig.plant(bug);

    var _ = rig.send(rig.query(database, "ROLLBACK").setBaton(holder));

    assertThat(world.awaitFailure(first).code()).isEqualTo(Code.INTERNAL);
    assertThat(world.awaitFailure(second).code()).isEqualTo(Code.FENCED);
    assertThat(logged).hasValue(1);
    rig.run(database, INSERT);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void doubtAboutWhatIsStoredStopsTheNode() {
    rig.plant(new StateInDoubt("planted", null));

    assertThatThrownBy(() -> rig.run(database, INSERT)).hasRootCauseMessage("planted");
  }

  @Test
  void soDoesAnError() {
    rig.beforeBriefTurn =
        () -> {
          throw new LinkageError("planted");
        };

    assertThatThrownBy(() -> rig.run(database, INSERT)).isInstanceOf(LinkageError.class);
  }
}
