package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.job.StoredJobs;
import dev.flotilla.usage.ledger.LedgerShard;
import dev.flotilla.wire.job.JobCommand;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.usage.Report;
import java.util.concurrent.CompletableFuture;

/** A ledger shard's jobs, as its leader reads and changes them in one term. */
record JobLog(LedgerShard ledger, long term) {
  static JobLog of(LedgerShard ledger) {
    if (!ledger.replica().isLeading()) {
      throw ledger.replica().notLeader();
    }
    return new JobLog(ledger, ledger.leaderships());
  }

  boolean isCurrent() {
    return ledger.replica().isLeading() && ledger.leaderships() == term;
  }

  StoredJobs jobs() {
    return ledger.jobs();
  }

  CompletableFuture<Void> append(JobRef job, JobCommand.Builder command) {
    return isCurrent()
        ? ledger.propose(Report.newBuilder().setJob(command.setRef(job)).build())
        : failedFuture(ledger.replica().notLeader());
  }
}
