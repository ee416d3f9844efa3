package dev.flotilla.host.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A blocked database whose deletes have taken all the pages that they may. */
class DeleteAllowanceTest extends OneDatabase {
  @BeforeEach
  void useTheAllowanceUp() {
    raiseLevel();
    rig.run(
        database,
        "CREATE TABLE p (id INTEGER PRIMARY KEY)",
        "CREATE TABLE c (p REFERENCES p ON DELETE SET NULL, a AS (zeroblob(iif(p, 0, 200000)))"
            + " STORED)",
        "INSERT INTO p VALUES (1), (2)",
        fill(200),
        "INSERT INTO c SELECT id FROM p");
    rig.isOverLimit = true;
    rig.run(database, "DELETE FROM p WHERE id = 1");
  }

  @Test
  void itGrowsNoFurther() {
    assertNextDeleteIsBlocked();
  }

  @Test
  void norUnderANewLeader() {
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertNextDeleteIsBlocked();
  }

  @Test
  void norAfterAMove() {
    database = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);

    assertNextDeleteIsBlocked();
  }

  @Test
  void butItMayUseThePagesThatItHasFreed() {
    rig.run(database, "DELETE FROM t");

    rig.run(database, "DELETE FROM p WHERE id = 2");
  }

  @Test
  void andHasANewAllowanceOnceItHasBeenFree() {
    rig.isOverLimit = false;
    rig.run(database, INSERT);
    rig.isOverLimit = true;
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    rig.run(database, "DELETE FROM p WHERE id = 2");
  }

  private void assertNextDeleteIsBlocked() {
    var answer = world.await(rig.send(rig.query(database, "DELETE FROM p WHERE id = 2")));
    assertThat(answer.toString()).as("the next delete").contains("BLOCKED", "DROP");
  }
}
