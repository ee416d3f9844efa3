package dev.flotilla.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What sets a job's pipeline apart from a client's. It never runs on the loop, and its answer comes
 * without proof that this node still leads, which the job gets once for many databases.
 *
 * @param incarnation tells apart the jobs that have had this id; 0 if the shard's level cannot
 *     store it
 * @param keepsOutOfCache no client is using the database, so its pages are not worth keeping
 * @param afterTurn runs on the loop whenever the pipeline has left its worker
 * @param checkTerm throws once the leader's term in which it was sent is over
 */
public record JobVisit(
    long job,
    long incarnation,
    Commit commit,
    boolean isOperators,
    boolean keepsOutOfCache,
    Runnable afterTurn,
    Runnable checkTerm) {
  /** What becomes of the pipeline's commit. */
  public enum Commit {
    /**
     * The commit carries the job's migration record in place of a receipt, and is logged even if it
     * is empty.
     */
    MARKED,
    /** The commit meets every check, and then fails with {@code DRY_RUN}. */
    DROPPED
  }

  public static boolean does(@Nullable JobVisit visit, Commit commit) {
    return visit != null && visit.commit == commit;
  }

  public static boolean isOf(@Nullable JobVisit visit, long job) {
    return visit != null && visit.job == job;
  }
}
