package dev.flotilla.edge.socket;

import dev.flotilla.edge.query.Access;

/**
 * The token of one hello. It is charged for as long as the socket has it, or any request or cursor
 * that began under it.
 */
final class Greeting {
  final Access access;
  private final Belongings belongings;
  private int holders = 1;

  Greeting(Access access, Belongings belongings) {
    this.access = access;
    this.belongings = belongings;
    belongings.add(access.heapBytes());
  }

  Greeting retain() {
    holders++;
    return this;
  }

  void release() {
    if (--holders == 0) {
      belongings.remove(access.heapBytes());
    }
  }
}
