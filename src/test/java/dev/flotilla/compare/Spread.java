package dev.flotilla.compare;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Deals a client's threads or connections out to the databases. Each keeps to its own, whose caches
 * then stay warm, but a few databases get several each, or the client would be what is measured.
 */
record Spread<T>(List<T> lanes, int databases) {
  T of(int database) {
    int each = Math.max(1, lanes.size() / databases);
    return lanes.get((database * each + ThreadLocalRandom.current().nextInt(each)) % lanes.size());
  }
}
