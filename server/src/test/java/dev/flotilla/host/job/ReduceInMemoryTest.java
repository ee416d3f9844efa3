package dev.flotilla.host.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.Limits;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.object.session.ScratchDatabase;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.StmtResult;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reduce may have the rows of a pinned group, so it must not touch its host's disk. */
class ReduceInMemoryTest {
  private static final int DATABASES = 150;
  private static final int ROW_BYTES = 200_000;

  @TempDir Path disk;

  @Test
  void aSortOfAllTheRowsThatAJobMayHaveMakesNoFile() {
    String sql = "SELECT sum(length(b)) FROM (SELECT b FROM results GROUP BY b, database)";
    assertThat(reduce(sql).getRows(0).getValues(0).getInteger()).isEqualTo(DATABASES * ROW_BYTES);
    // The folder of temporary files is made with the first of them.
    assertThat(disk).isEmptyDirectory();
  }

  @Test
  void aFarLargerSortIsRefused() {
    assertThatThrownBy(
            () -> reduce("SELECT count(*) FROM results a, results c GROUP BY a.b, c.database"))
        .hasMessageContaining("at most 128 MiB");
    assertThat(disk).isEmptyDirectory();
  }

  @Test
  void longNamesOfDatabasesTakeNoRoomFromTheRows() {
    StmtResult.Builder result = StmtResult.newBuilder().addCols(Col.newBuilder().setName("oid"));
    for (int row = 0; row < 15_000; row++) {
      result.addRowsBuilder().addValuesBuilder().setInteger(1);
    }
    String sql =
        "SELECT sum(oid) + count(DISTINCT database) FROM results WHERE database LIKE 'aa%'";

    assertThat(reduce(sql, "a".repeat(60), result).getRows(0).getValues(0).getInteger())
        .isEqualTo(DATABASES * 15_001);
  }

  private StmtResult reduce(String sql) {
    StmtResult.Builder result = StmtResult.newBuilder().addCols(Col.newBuilder().setName("b"));
    result.addRowsBuilder().addValuesBuilder().setBlob(ByteString.copyFrom(new byte[ROW_BYTES]));
    return reduce(sql, "app-", result);
  }

  private StmtResult reduce(String sql, String prefix, StmtResult.Builder result) {
    ByteString rows = result.build().toByteString();
    Sessions sessions = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, disk.resolve("tmp"));
    Backing database =
        new ScratchDatabase(1, new AtomicLong()::incrementAndGet, TurnRunners.Pace.FREE);
    try (Session session = sessions.open(database)) {
      ResultsTable table = new ResultsTable(session, Long.MAX_VALUE);
      table.fill(
          Maps.toMap(
              IntStream.range(0, DATABASES).mapToObj(it -> prefix + it).toList(), _ -> rows));
      return table.query(sql);
    }
  }
}
