package dev.flotilla.hrana;

import dev.flotilla.runtime.WireReader;

/** Steps through one of an encoded {@code BatchResult}'s maps, whose keys rise. */
final class Steps {
  static final long NO_MORE = Long.MAX_VALUE;

  private static final int KEY_FIELD = 1;
  private static final int VALUE_FIELD = 2;

  private final WireReader map = new WireReader();
  private final WireReader entry = new WireReader();
  private final WireReader taken = new WireReader();
  private int field;
  private long step = NO_MORE;

  /** {@code at} stands at the batch's result, and {@code field} is the map's number there. */
  void open(WireReader at, int field) {
    this.field = field;
    map.enter(at);
    advance();
  }

  /** The first step that has not been taken. */
  long step() {
    return step;
  }

  /** Gives a reader that stands at that step's value. */
  WireReader take() {
    taken.enter(map).require(VALUE_FIELD);
    advance();
    return taken;
  }

  void close() {
    map.close();
    entry.close();
    taken.close();
  }

  private void advance() {
    step = map.next(field) ? entry.enter(map).number(KEY_FIELD) : NO_MORE;
  }
}
