package dev.flotilla.control.placement;

import java.time.Duration;

/**
 * The figures by which shards and databases are placed.
 *
 * @param lostAfter a host that has been silent for this long has its replicas made anew elsewhere
 * @param shardBytes a shard sheds databases above this size
 * @param hotRequestsPerSecond a host with less load sheds none, however idle its neighbours are
 * @param patience how long a host must have been up, or hot, before anything moves for balance
 */
public record Policy(
    Duration lostAfter, long shardBytes, long hotRequestsPerSecond, Duration patience) {
  /** A reboot is no loss, a shard is copied in minutes, and the largest database fits in one. */
  public static final Policy DEFAULT =
      new Policy(Duration.ofMinutes(5), 16L << 30, 2_000, Duration.ofSeconds(10));

  public Policy withLostAfter(Duration silence) {
    return new Policy(silence, shardBytes, hotRequestsPerSecond, patience);
  }

  public Policy withShardBytes(long bytes) {
    return new Policy(lostAfter, bytes, hotRequestsPerSecond, patience);
  }

  /**
   * A shard waits this long for a host that would keep its members in different sites. If that
   * returns, it has only the log to catch up with, and the next site's loss is borne in seconds.
   */
  Duration siteLostAfter() {
    return lostAfter.multipliedBy(12);
  }

  /** A site keeps one shard for each host below this size. */
  long roomyBytes() {
    return shardBytes / 2;
  }

  /** A shard takes no databases beyond this size, which leaves its own room to grow. */
  public long fullBytes() {
    return shardBytes / 4 * 3;
  }

  /** What an empty replica counts as. It too costs heartbeats, and will get its share of writes. */
  long replicaBytes() {
    return shardBytes / 4;
  }
}
