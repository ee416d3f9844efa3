package dev.flotilla.fleet;

import com.google.common.primitives.Longs;
import dev.flotilla.limits.HeapBudget;
import dev.flotilla.limits.HeapPool;

/**
 * What a tenant may ask for. An operator can change each one.
 *
 * @param valueBytes one value, or one row
 * @param requestMillis one request's running time
 * @param transactionBytes the pages that one transaction changes
 * @param queryMemoryBytes what SQLite may allocate for one stream
 * @param historyBytes an account's history in one shard, beyond four times its storage there, that
 *     is cut last when the disk lacks room
 * @param deletedDatabases how many of an account's deleted databases one shard keeps the usage of,
 *     one by one
 */
public record Limits(
    int statementBytes,
    int requestBytes,
    int valueBytes,
    int answerBytes,
    int parameters,
    int columns,
    long requestMillis,
    long idleTransactionMillis,
    long idleStreamMillis,
    long transactionBytes,
    long databaseBytes,
    long queryMemoryBytes,
    long historyBytes,
    int deletedDatabases) {

  private static final int MIB = 1 << 20;

  public static final Limits DEFAULT =
      new Limits(
          /* statementBytes= */ MIB,
          /* requestBytes= */ 16 * MIB,
          /* valueBytes= */ 8 * MIB,
          /* answerBytes= */ 32 * MIB,
          /* parameters= */ 32_766,
          /* columns= */ 2_000,
          /* requestMillis= */ 30_000,
          /* idleTransactionMillis= */ 10_000,
          /* idleStreamMillis= */ 300_000,
          /* transactionBytes= */ 10_240L * MIB,
          /* databaseBytes= */ 10_240L * MIB,
          /* queryMemoryBytes= */ 512L * MIB,
          /* historyBytes= */ 256L * MIB,
          /* deletedDatabases= */ 1_000);

  /** A node's pool of heap grows with these limits, so that the largest message always fits. */
  public HeapPool newHeapPool() {
    long usualBytes = Math.max(DEFAULT.requestBytes, DEFAULT.answerBytes);
    long largestBytes = Longs.max(usualBytes, requestBytes, answerBytes);
    return new HeapPool(
        HeapBudget.POOL.bytes() * largestBytes / usualBytes, HeapBudget.RESERVE.bytes());
  }
}
