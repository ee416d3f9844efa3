package dev.flotilla.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The sizes of a store's log and checkpoints. A simulation shrinks them, so that a short run reuses
 * its files many times. The first two are part of the format.
 *
 * @param blockBytes a sync writes whole blocks, and never one that an earlier sync wrote
 * @param segmentBytes one file of the log
 * @param flushLogBytes the tables are flushed, and the log is cut, after this much log
 * @param flushRecordBytes or after this much in records, which bounds what a restart applies again
 * @param checkpointBytes changes are passed to the tables once they take this much memory. Each
 *     checkpoint also stores every record that has been in use since the last. See
 *     journal/cost-of-a-write.md.
 * @param checkpointPeriod or once they are this old
 * @param backlogBytes syncs wait while the tables are this far behind, which bounds that memory
 */
public record LogSizes(
    int blockBytes,
    int segmentBytes,
    long flushLogBytes,
    long flushRecordBytes,
    long checkpointBytes,
    Duration checkpointPeriod,
    long backlogBytes) {

  private static final int MIB = 1 << 20;

  public LogSizes {
    checkArgument(blockBytes >= Frame.HEADER_BYTES && segmentBytes % blockBytes == 0);
  }

  /** Replicas take the same writes, so at equal sizes they would all flush at the same moment. */
  public static LogSizes forDisk(long capacityBytes, RandomGenerator random) {
    long logBytes = Math.min(random.nextLong(96 * MIB, 128 * MIB), capacityBytes / 24);
    return new LogSizes(
        4096, 4 * MIB, logBytes, logBytes / 3, 10 * MIB, Duration.ofSeconds(5), 48 * MIB);
  }

  long wholeBlocks(long bytes) {
    return Math.ceilDiv(bytes, blockBytes) * blockBytes;
  }
}
