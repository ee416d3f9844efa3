package dev.flotilla.pages;

import dev.flotilla.storage.Key;
import dev.flotilla.wire.pages.Revision;
import java.nio.ByteBuffer;

/**
 * Where one shard keeps pages. Every key starts with the shard's number and a tag. A part marked
 * {@code ~} is inverted, so that the newest sorts first.
 *
 * <pre>
 * p family page ~layer ~version   a page record (PageCodec)
 * i layer page                    nothing: the layer has records of this page; optional for a root
 * h layer ~time ~version          PackedRevisions, or one Revision; the key is of the oldest
 * x layer part                    StagedPart
 * a layer                         Ancestry, if the layer is a branch
 * b layer branch                  Revision at which a branch left this layer
 * q index layer                   nothing: the log entry at index left garbage in the layer
 * </pre>
 */
record PageKeys(int shard) {
  /** The length of the shard's number, the tag and the first id. */
  private static final int PREFIX_BYTES = Integer.BYTES + 1 + Long.BYTES;

  byte[] record(long family, int page, long layer, long version) {
    return layerKey(family, page, layer).int64(~version).bytes();
  }

  byte[] records(long family) {
    return key('p', family).bytes();
  }

  byte[] records(long family, int page) {
    return key('p', family).int32(page).bytes();
  }

  byte[] records(long family, int page, long layer) {
    return layerKey(family, page, layer).bytes();
  }

  static boolean isRecord(byte[] key) {
    return key[Integer.BYTES] == 'p';
  }

  static long familyOfRecord(byte[] key) {
    return ByteBuffer.wrap(key).getLong(PREFIX_BYTES - Long.BYTES);
  }

  static long layerOfRecord(byte[] key) {
    long layer = ~ByteBuffer.wrap(key).getLong(PREFIX_BYTES + Integer.BYTES);
    return layer == 0 ? familyOfRecord(key) : layer;
  }

  static long versionOfRecord(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(PREFIX_BYTES + Integer.BYTES + Long.BYTES);
  }

  byte[] written(long layer, int page) {
    return key('i', layer).int32(page).bytes();
  }

  byte[] written(long layer) {
    return key('i', layer).bytes();
  }

  /** For the key of a record, or of a written page. */
  static int pageOf(byte[] key) {
    return ByteBuffer.wrap(key).getInt(PREFIX_BYTES);
  }

  byte[] history(long layer, Revision revision) {
    return history(layer, revision.getTimeMillis(), revision.getVersion());
  }

  byte[] history(long layer, long timeMillis, long version) {
    return key('h', layer).int64(~timeMillis).int64(~version).bytes();
  }

  static long timeOfHistory(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
  }

  static long versionOfHistory(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(PREFIX_BYTES + Long.BYTES);
  }

  byte[] history(long layer) {
    return key('h', layer).bytes();
  }

  byte[] staged(long layer, int part) {
    return key('x', layer).int32(part).bytes();
  }

  byte[] ancestry(long layer) {
    return key('a', layer).bytes();
  }

  byte[] fork(long layer, long branch) {
    return key('b', layer).int64(branch).bytes();
  }

  static long branchOfFork(byte[] key) {
    return ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
  }

  byte[] forks(long layer) {
    return key('b', layer).bytes();
  }

  byte[] visit(long index, long layer) {
    return key('q', index).int64(layer).bytes();
  }

  byte[] visits() {
    return new Key().int32(shard).tag('q').bytes();
  }

  static long layerOfVisit(byte[] key) {
    return ByteBuffer.wrap(key).getLong(PREFIX_BYTES);
  }

  /** A family's root is written as 0, so that it sorts as the oldest even if its id is negative. */
  private Key layerKey(long family, int page, long layer) {
    return key('p', family).int32(page).int64(layer == family ? ~0L : ~layer);
  }

  private Key key(char tag, long id) {
    return new Key().int32(shard).tag(tag).int64(id);
  }
}
