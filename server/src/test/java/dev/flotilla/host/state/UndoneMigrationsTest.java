package dev.flotilla.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.host.ObjectRecord;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An owner's own undo of a migration must not later pass for its loss. */
class UndoneMigrationsTest {
  @Test
  void anUndoIsRememberedAfterItHasLeftTheHistory() {
    ObjectRecord undone = withOldUndos(1);

    assertThat(
            List.of(
                MigrationHistory.add(undone, undone.getVolume(), 7, 9, 5),
                MigrationHistory.replace(undone, List.of(), 5)))
        .allMatch(it ->
            MigrationHistory.hasEverHad(it, 1, 9, Set.of()) && !MigrationHistory.has(it, 1, 9));
  }

  @Test
  void onlyTheLatestAreKeptAndNoneAtLevel4() {
    assertThat(MigrationHistory.replace(withOldUndos(100), List.of(), 5).getJobsList())
        .hasSize(32)
        .allMatch(it -> it.getJob() > 68);
    assertThat(MigrationHistory.replace(withOldUndos(100), List.of(), 4).getJobsList()).isEmpty();
  }

  private static ObjectRecord withOldUndos(int count) {
    ObjectRecord.Builder record = ObjectRecord.newBuilder();
    record.getVolumeBuilder().getFloorBuilder().setVersion(10);
    record.getVolumeBuilder().getHeadBuilder().setVersion(11);
    for (int job = 1; job <= count; job++) {
      record.addJobsBuilder().setJob(job).setFrom(1).setUntil(2);
    }
    return record.build();
  }
}
