package dev.flotilla.host.dedup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The stored answer to a request with an idempotency key goes with its database. */
class DeletedAnswersTest extends OneDatabase {
  @Test
  void aDeleteTakesThemAndLeavesThoseOfOtherDatabases() {
    Database branch = rig.branch(rig.snapshot(database));
    write(database, "first-secret");
    write(branch, "second-secret");
    assertThat(answersIn(HostRig.SHARD)).contains("first-secret");

    rig.delete(database);
    world.runFor(Duration.ofSeconds(5));

    assertThat(answersIn(HostRig.SHARD)).doesNotContain("first-secret").contains("second-secret");
  }

  @Test
  void aMoveLeavesNoneBehind() {
    write(database, "secret");

    new MoveRig(rig).move(database, HostRig.OTHER_SHARD);
    world.runFor(Duration.ofSeconds(5));

    assertThat(answersIn(HostRig.SHARD)).doesNotContain("secret");
    assertThat(answersIn(HostRig.OTHER_SHARD)).contains("secret");
  }

  private void write(Database to, String text) {
    String sql = "INSERT INTO t VALUES ('%s') RETURNING v".formatted(text);
    rig.run(rig.query(to, sql).setIdempotencyKey("key"));
    world.runFor(Duration.ofSeconds(1));
  }

  private String answersIn(int shard) {
    StringBuilder all = new StringBuilder();
    byte[] receipts = Shard.key(shard, 'r').bytes();
    try (View.Scan scan = world.context("b").store().scanPrefix(Space.STATE, receipts)) {
      while (scan.next()) {
        all.append(new String(scan.value(), ISO_8859_1));
      }
    }
    return all.toString();
  }
}
