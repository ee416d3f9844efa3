package dev.flotilla.raft.log;

import dev.flotilla.storage.Key;
import java.nio.ByteBuffer;

/**
 * Where replicas keep things.
 *
 * <pre>
 * LOG    'r' shard        ReplicaRecord, whose format covers all four kinds
 * LOG    'b' shard        LogStart
 * LOG    'a' shard        the applied index, in eight bytes
 * LOG    'e' shard index  LogEntry, if it has been spilled
 * STATE  shard '~' ~index the Stamp of the entry that opened a term
 * STATE  shard ...        under any other tag, the state machine's own
 * </pre>
 */
public final class RaftKeys {
  private RaftKeys() {}

  public static byte[] records() {
    return new Key().tag('r').bytes();
  }

  public static byte[] record(int shard) {
    return new Key().tag('r').int32(shard).bytes();
  }

  public static int shardOfRecord(byte[] key) {
    return ByteBuffer.wrap(key).getInt(1);
  }

  public static byte[] start(int shard) {
    return new Key().tag('b').int32(shard).bytes();
  }

  public static byte[] applied(int shard) {
    return new Key().tag('a').int32(shard).bytes();
  }

  public static byte[] entry(int shard, long index) {
    return new Key().tag('e').int32(shard).int64(index).bytes();
  }

  /**
   * These keys sort last, so an election does not outdate the start of a snapshot that is half
   * sent.
   */
  public static byte[] terms(int shard) {
    return new Key().int32(shard).tag('~').bytes();
  }

  /** Later terms sort first, so a scan from any index finds the term of that index. */
  public static byte[] termOpenedAt(int shard, long index) {
    return new Key().int32(shard).tag('~').int64(~index).bytes();
  }

  public static byte[] state(int shard) {
    return new Key().int32(shard).bytes();
  }
}
