package dev.flotilla.raft.core;

import java.time.Duration;

/**
 * The bounds on replication's memory, disk and work. A simulation shrinks them, so that a short run
 * meets truncation, snapshots and scrubs.
 *
 * @param appendBytes the entries of one message
 * @param windowBytes the entries that one follower of one shard has not acknowledged
 * @param cacheBytes the entries that the whole node keeps in memory
 * @param applyBytes the entries that the whole node applies in one turn of its loop
 * @param segmentBytes the unit in which a log is measured
 * @param absentSegments the log that a shard keeps for a member that is silent, while the disk has
 *     plenty of room
 * @param catchUpSegments the log that it keeps for one that is catching up, or taking a snapshot
 * @param chunkBytes the state that a snapshot sends, or a scrub reads, in one step
 * @param scrubPeriod the mean time between two scrubs of a shard
 */
public record Tuning(
    int appendBytes,
    int windowBytes,
    long cacheBytes,
    int applyBytes,
    int segmentBytes,
    int absentSegments,
    int catchUpSegments,
    int chunkBytes,
    Duration scrubPeriod) {

  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;

  public static final Tuning DEFAULT =
      new Tuning(
          /* appendBytes= */ 256 * KIB,
          /* windowBytes= */ 4 * MIB,
          /* cacheBytes= */ 32 * MIB,
          /* applyBytes= */ 256 * KIB,
          /* segmentBytes= */ 4 * MIB,
          /* absentSegments= */ 128,
          /* catchUpSegments= */ 256,
          /* chunkBytes= */ 512 * KIB,
          /* scrubPeriod= */ Duration.ofHours(1));
}
