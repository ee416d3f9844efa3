package dev.flotilla.object;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.OneDatabase;
import dev.flotilla.wire.catalog.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Deletes and migrations pass connections on, with their schemas, statements and pages. */
class SpareConnectionsTest extends OneDatabase {
  private static final List<String> EXTRAS =
      List.of(
          "SELECT 1",
          "CREATE INDEX i ON t(v)",
          "CREATE VIRTUAL TABLE words USING fts5(text)",
          "ANALYZE");

  private final Random random = new Random(1);
  private final List<Database> live = new ArrayList<>();

  @Test
  void theSameStatementReadsEachDatabasesOwnColumn() {
    for (int step = 0; step < 500; step++) {
      if (live.size() < 4) {
        live.add(createWithShiftedColumn());
      }
      Database one = live.get(random.nextInt(live.size()));
      switch (random.nextInt(4)) {
        case 0 -> rig.run(one, "ALTER TABLE t ADD COLUMN added%s DEFAULT -1".formatted(step));
        case 1 -> rig.run(one, "INSERT INTO t(v) SELECT min(v) FROM t");
        default -> {}
      }
      assertThat(rig.number(one, "SELECT sum(v) / count(*) FROM t"))
          .isEqualTo(one.getRoute().getSequence());
      if (random.nextInt(3) == 0) {
        live.remove(one);
        rig.delete(one);
      }
    }
  }

  private Database createWithShiftedColumn() {
    Database made = rig.create();
    StringBuilder columns = new StringBuilder();
    for (int left = random.nextInt(30); left > 0; left--) {
      columns.append("before%s DEFAULT -1, ".formatted(left));
    }
    rig.run(
        made,
        "CREATE TABLE t(%sv)".formatted(columns),
        "INSERT INTO t(v) VALUES (%s)".formatted(made.getRoute().getSequence()),
        EXTRAS.get(random.nextInt(EXTRAS.size())));
    return made;
  }
}
