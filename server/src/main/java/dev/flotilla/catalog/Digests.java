package dev.flotilla.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.flotilla.wire.catalog.Route;

/** A shard's digest is the XOR of its databases' digests, so each change costs one hash. */
public final class Digests {
  private Digests() {}

  public static long of(Route route) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(route.getSequence())
        .putString(route.getId(), UTF_8)
        .hash()
        .asLong();
  }
}
