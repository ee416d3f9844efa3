package dev.flotilla.host.read;

import java.util.function.Consumer;

/** A proof that a source has every change that was acknowledged before some reads arrived. */
interface ReadBarrier {
  /** For reads that this host cannot answer. */
  ReadBarrier SHUT = next -> next.accept(false);

  /** Tells {@code next}, perhaps at once, whether the reads that have come so far may run. */
  void pass(Consumer<Boolean> next);
}
