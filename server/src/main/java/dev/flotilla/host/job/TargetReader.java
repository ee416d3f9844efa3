package dev.flotilla.host.job;

import dev.flotilla.job.StoredJobs;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobTarget;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a job's unsettled targets from the store, a page at a time. Reading all at once would hold
 * up the host's queries, and so would the collection that then had to copy them. Each call may come
 * from another thread, once the last has ended.
 */
final class TargetReader {
  private static final int PAGE = 1_000;

  private final StoredJobs jobs;
  private final JobRecord job;
  private String afterName = "";
  private int read;
  private boolean hasMore = true;

  TargetReader(StoredJobs jobs, JobRecord job) {
    this.jobs = jobs;
    this.job = job;
  }

  boolean hasMore() {
    return hasMore;
  }

  List<JobTarget> next() {
    List<JobTarget> unsettled = new ArrayList<>();
    int end = read + PAGE;
    jobs.visit(
        job,
        afterName,
        target -> {
          afterName = target.getName();
          if (!StoredJobs.isSettled(target)) {
            unsettled.add(target);
          }
          return ++read < end;
        });
    hasMore = read == end;
    return unsettled;
  }
}
