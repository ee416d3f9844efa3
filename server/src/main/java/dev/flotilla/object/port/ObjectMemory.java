package dev.flotilla.object.port;

/** The parts of a host's memory for its databases, in twelfths. */
public enum ObjectMemory {
  PAGES(5),
  IDLE_CONNECTIONS(3),
  IDLE_STREAMS(2),
  /** The objects themselves, on the heap. */
  OBJECTS(2);

  public static final int SHARES = 12;

  private final int shares;

  ObjectMemory(int shares) {
    this.shares = shares;
  }

  public long of(long totalBytes) {
    return totalBytes / SHARES * shares;
  }
}
