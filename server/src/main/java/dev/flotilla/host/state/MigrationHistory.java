package dev.flotilla.host.state;

import com.google.common.collect.Iterables;
import dev.flotilla.job.JobRules;
import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.job.AppliedMigration;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The migrations that each version of a database has had. They are a property of the data: a
 * migration's own commit makes its record, and a restore, a branch or a move takes the records
 * along in the entry that brings the pages.
 */
public final class MigrationHistory {
  /** For one version. See {@link JobRules#LIVE_MIGRATIONS}. */
  private static final int KEPT = 2 * JobRules.LIVE_MIGRATIONS;

  /** For all of a database's history, since its record must fit into one log entry. */
  private static final int MAX_UNDONE = 4_096;

  public static final int LASTING_UNDO_LEVEL = 5;

  private static final long UNKNOWN_INCARNATION = Long.MAX_VALUE;

  /** Below every job's. It is not 0, which a job's own run has below level 5. */
  private static final long INHERITED_INCARNATION = 1;

  private MigrationHistory() {}

  /**
   * Whether the job must pass the database by: its present data has had the job, or its owner has
   * undone what this incarnation of the job did there. A later incarnation catches the database up.
   */
  public static boolean has(ObjectRecord record, long job, long incarnation) {
    return record.getJobsList().stream()
        .filter(it -> it.getJob() == job)
        .anyMatch(it -> !isUndone(it) || (incarnation != 0 && it.getIncarnation() == incarnation));
  }

  /**
   * Whether the data has had the job, or had until its owner undid what this incarnation did. Its
   * record may have been displaced, which takes at least {@link JobRules#LIVE_MIGRATIONS} of the
   * {@code later} jobs.
   */
  public static boolean hasEverHad(
      ObjectRecord record, long job, long incarnation, Set<Long> later) {
    List<Long> jobs =
        record.getJobsList().stream().map(AppliedMigration::getJob).distinct().toList();
    return has(record, job, incarnation)
        || record.getJobsList().stream()
            .anyMatch(it -> it.getJob() == job && it.getIncarnation() == 0)
        || jobs.stream().filter(later::contains).count() >= JobRules.LIVE_MIGRATIONS;
  }

  /**
   * Whether a job's record may have been displaced, which takes many later jobs. Those with lower
   * incarnations are not, nor are the {@code earlier} ones, and fewer than {@link
   * JobRules#LIVE_MIGRATIONS} of all those can have run after it.
   */
  public static boolean mayHaveForgotten(
      ObjectRecord record, long incarnation, List<Long> earlier) {
    return record.getJobsList().stream()
                .filter(it -> it.getIncarnation() > incarnation)
                .map(AppliedMigration::getJob)
                .distinct()
                .filter(it -> !earlier.contains(it))
                .count()
            > KEPT - JobRules.LIVE_MIGRATIONS
        && record.getJobsCount() >= KEPT;
  }

  /** Whether the present data has had the job, by a record that is not of this incarnation. */
  public static boolean needsRenewal(ObjectRecord record, long job, long incarnation) {
    return incarnation != 0
        && record.getJobsList().stream()
            .anyMatch(
                it -> it.getJob() == job && !isUndone(it) && it.getIncarnation() != incarnation);
  }

  /**
   * Makes a job's record the newest, so that it lasts for as long as this incarnation may ask for
   * it.
   */
  static ObjectRecord renew(ObjectRecord record, long job, long incarnation) {
    int index = Iterables.indexOf(record.getJobsList(), it -> it.getJob() == job && !isUndone(it));
    return index < 0
        ? record
        : record.toBuilder()
            .removeJobs(index)
            .addJobs(record.getJobs(index).toBuilder().setIncarnation(incarnation))
            .build();
  }

  /**
   * The jobs that a revision has had. Records go with their history, so a checkpoint has its own.
   */
  public static List<Long> at(ObjectRecord record, Revision revision) {
    return VolumeCheckpoints.keeping(record.getVolume(), revision)
        .map(Checkpoint::getJobsList)
        .orElseGet(() -> at(record, revision.getVersion()));
  }

  /** The jobs that a version has had, oldest first. */
  public static List<Long> at(ObjectRecord record, long version) {
    return record.getJobsList().stream()
        .filter(it -> it.getFrom() <= version && (!isUndone(it) || version < it.getUntil()))
        .map(AppliedMigration::getJob)
        .toList();
  }

  /** Throws if the record has no room to note what one more restore undoes. */
  public static void checkRoomForRestore(ObjectRecord record) {
    if (inHistory(record).filter(MigrationHistory::isUndone).count() >= MAX_UNDONE) {
      throw Code.OVERLOADED.because(
          "restores have undone %s migrations within the database's history; make a branch instead"
              .formatted(MAX_UNDONE));
    }
  }

  /** The records of a database that is born with these jobs. */
  static List<AppliedMigration> inherited(List<Long> jobs, int level) {
    long incarnation = level < LASTING_UNDO_LEVEL ? 0 : INHERITED_INCARNATION;
    return jobs.stream().map(job -> applied(job, 0, incarnation)).toList();
  }

  /** The record once the volume's head is the commit of this job. Every replica's loop runs it. */
  static ObjectRecord add(
      ObjectRecord record, Volume volume, long job, long incarnation, int level) {
    Set<Long> tooOld = Set.of();
    if (record.getJobsCount() >= KEPT) {
      List<Long> jobs = at(record, Long.MAX_VALUE);
      tooOld = new HashSet<>(jobs.subList(0, Math.max(0, jobs.size() + 1 - KEPT)));
      latestVisitors(record).forEach(tooOld::remove);
    }
    ObjectRecord.Builder after = record.toBuilder().clearJobs();
    for (AppliedMigration applied : worthKeeping(record, volume, level)) {
      if (!tooOld.contains(applied.getJob())) {
        after.addJobs(applied);
      }
    }
    return after.addJobs(applied(job, volume.getHead().getVersion(), incarnation)).build();
  }

  /** These jobs may still ask for their records, wherever a restore has put those in the order. */
  private static Stream<Long> latestVisitors(ObjectRecord record) {
    return record.getJobsList().stream()
        .filter(it ->
            it.getIncarnation() > INHERITED_INCARNATION
                && it.getIncarnation() != UNKNOWN_INCARNATION)
        .sorted(Comparator.comparingLong(AppliedMigration::getIncarnation).reversed())
        .map(AppliedMigration::getJob)
        .distinct()
        .limit(JobRules.LIVE_MIGRATIONS);
  }

  /** The record once its head is a restore of data that has had these jobs. */
  static ObjectRecord replace(ObjectRecord record, List<Long> jobs, int level) {
    long head = record.getVolume().getHead().getVersion();
    Deque<Long> lacking = new ArrayDeque<>(jobs);
    ObjectRecord.Builder after = record.toBuilder().clearJobs();
    for (AppliedMigration applied : worthKeeping(record, record.getVolume(), level)) {
      if (isUndone(applied)) {
        after.addJobs(applied);
      } else if (!lacking.isEmpty() && lacking.getFirst() == applied.getJob()) {
        // A record goes on only in its turn, because the order says which is the oldest.
        lacking.removeFirst();
        after.addJobs(applied);
      } else {
        after.addJobs(applied.toBuilder().setUntil(head));
      }
    }
    for (long job : lacking) {
      long incarnation =
          record.getJobsList().reversed().stream()
              .filter(it -> it.getJob() == job)
              .findFirst()
              .map(AppliedMigration::getIncarnation)
              .orElse(level < LASTING_UNDO_LEVEL ? 0 : UNKNOWN_INCARNATION);
      after.addJobs(applied(job, head, incarnation));
    }
    return after.build();
  }

  /** The latest undone records outlast their history, since they tell an undo from a loss. */
  private static List<AppliedMigration> worthKeeping(
      ObjectRecord record, Volume volume, int level) {
    int most = level < LASTING_UNDO_LEVEL ? 0 : KEPT;
    Set<Long> outlasting = new HashSet<>();
    List<AppliedMigration> kept = new ArrayList<>();
    for (AppliedMigration applied : record.getJobsList().reversed()) {
      if (isInHistory(applied, volume)
          || (outlasting.size() < most && outlasting.add(applied.getJob()))) {
        kept.add(applied);
      }
    }
    return kept.reversed();
  }

  private static Stream<AppliedMigration> inHistory(ObjectRecord record) {
    return record.getJobsList().stream().filter(it -> isInHistory(it, record.getVolume()));
  }

  private static boolean isInHistory(AppliedMigration applied, Volume volume) {
    return !isUndone(applied) || applied.getUntil() > volume.getFloor().getVersion();
  }

  private static boolean isUndone(AppliedMigration applied) {
    return applied.getUntil() != 0;
  }

  private static AppliedMigration applied(long job, long from, long incarnation) {
    return AppliedMigration.newBuilder()
        .setJob(job)
        .setFrom(from)
        .setIncarnation(incarnation)
        .build();
  }
}
