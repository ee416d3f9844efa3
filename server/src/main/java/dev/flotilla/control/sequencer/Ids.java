package dev.flotilla.control.sequencer;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Makes ids from the node's own generator, which {@link UUID#randomUUID} cannot be given. */
public final class Ids {
  private Ids() {}

  /** A version 4 UUID. */
  public static String random(RandomGenerator random) {
    long high = (random.nextLong() & ~0xf000L) | 0x4000L;
    long low = (random.nextLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(high, low).toString();
  }
}
