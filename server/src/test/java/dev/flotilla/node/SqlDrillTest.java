package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlDrillTest {
  /** A node ignores the answers, so a statement that failed would only go undrilled. */
  @Test
  void everyStatementSucceedsAndNothingIsLeft(@TempDir Path disk) {
    Sessions sessions = new Sessions(Sqlite.load(), Limits.DEFAULT, System::nanoTime, disk);
    List<StreamResult> results = new ArrayList<>();

    SqlDrill.run(
        sessions,
        /* hasQueries= */ () -> false,
        it -> results.addAll(Records.parse(Answer.parser(), it.toByteString()).getResultsList()));

    assertThat(results).hasSizeGreaterThan(1_000).noneMatch(StreamResult::hasError);
    assertThat(sessions.idleBytes()).isZero();
    assertThat(disk).isEmptyDirectory();
  }
}
