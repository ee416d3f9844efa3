package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Segment;

/**
 * The sizes of a backup's objects, before compression. A simulation shrinks them.
 *
 * @param enoughBytes a log's entries leave once there are this many, since all replicas keep them
 *     in memory until then
 * @param segmentBytes a segment takes no more entries once it has this many
 * @param sharedPartBytes the mean size of a snapshot's part that small databases share
 * @param partBytes the mean size of a part within a large database
 */
public record UploadSizes(int enoughBytes, int segmentBytes, int sharedPartBytes, int partBytes) {
  public static final UploadSizes DEFAULT =
      new UploadSizes(512 << 10, Segment.FULL_BYTES, 128 << 10, 512 << 10);
}
