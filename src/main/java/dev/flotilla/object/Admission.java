package dev.flotilla.object;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests that a node has under way, fairly. An account may hold only as many as are
 * still free: half for one busy account, a third each for two, and so on, with room left for
 * others.
 */
final class Admission {
  private static final int MAX_REQUESTS = 8_192;

  private final Map<Long, Integer> byAccount = new HashMap<>();
  private int requests;

  boolean hasRoomFor(long account) {
    return byAccount.getOrDefault(account, 0) < MAX_REQUESTS - requests;
  }

  void add(long account, int more) {
    requests += more;
    byAccount.compute(account, (_, held) -> nullIfZero((held == null ? 0 : held) + more));
  }

  int requests() {
    return requests;
  }

  private static @Nullable Integer nullIfZero(int count) {
    return count == 0 ? null : count;
  }
}
