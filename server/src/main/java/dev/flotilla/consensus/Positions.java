package dev.flotilla.consensus;

import dev.flotilla.wire.raft.Position;

/** The order of log positions, which is the paper's "more up to date". */
final class Positions {
  /** Before every entry. Only a replica that has nothing is here. */
  static final Position NONE = Position.getDefaultInstance();

  private Positions() {}

  static Position of(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  static boolean isBefore(Position a, Position b) {
    return a.getTerm() != b.getTerm() ? a.getTerm() < b.getTerm() : a.getIndex() < b.getIndex();
  }

  static Position later(Position a, Position b) {
    return isBefore(a, b) ? b : a;
  }
}
