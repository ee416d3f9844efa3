package dev.flotilla.sql.connection;

/** Counts as a connection's memory one thing that it keeps of its schema on the heap. */
final class KeptText {
  /** The heap has room for only half of what statements may draw. */
  private static final int WEIGHT = 2;

  private final Sandbox sandbox;
  private long chargedBytes;

  KeptText(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  /** Throws if the connection may not keep this much more. */
  void add(long bytes) {
    sandbox.keep(WEIGHT * bytes);
    chargedBytes += WEIGHT * bytes;
  }

  void clear() {
    sandbox.keep(-chargedBytes);
    chargedBytes = 0;
  }
}
