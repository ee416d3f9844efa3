package dev.flotilla.host.state;

import dev.flotilla.job.JobRules;
import dev.flotilla.wire.host.ObjectRecord;
import java.util.List;

/**
 * The migrations that a database has had. A mark is made by the migration's own commit, and is part
 * of the database's record, so it is lost or moved only together with that commit.
 */
public final class JobMarks {
  /** See {@link JobRules#LIVE_MIGRATIONS}. */
  private static final int KEPT = 2 * JobRules.LIVE_MIGRATIONS;

  private JobMarks() {}

  public static boolean has(ObjectRecord record, long job) {
    return record.getJobsList().contains(job);
  }

  static ObjectRecord add(ObjectRecord record, long job) {
    if (has(record, job)) {
      return record;
    }
    List<Long> marks = record.getJobsList();
    List<Long> latest = marks.subList(Math.max(0, marks.size() - KEPT + 1), marks.size());
    return record.toBuilder().clearJobs().addAllJobs(latest).addJobs(job).build();
  }
}
