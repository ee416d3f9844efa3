package dev.flotilla.raft.log;

import dev.flotilla.wire.raft.Position;
import java.util.Comparator;

/** The order of log positions, which is the paper's "more up to date". */
public final class Positions {
  /** Before every entry. Only a replica that has nothing is here. */
  public static final Position NONE = Position.getDefaultInstance();

  public static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  private Positions() {}

  /** After every entry of the earlier eras, and before every entry of this one. */
  public static Position startOfEra(long era) {
    return of(HardState.firstTermOf(era), 0);
  }

  public static long eraOf(Position position) {
    return HardState.era(position.getTerm());
  }

  /** An era's first term has no leader, but only the entry with which an heir begins it. */
  public static boolean isLeadersEntry(Position position) {
    return position.getTerm() > HardState.firstTermOf(eraOf(position));
  }

  public static Position of(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static boolean isBefore(Position a, Position b) {
    return a.getTerm() != b.getTerm() ? a.getTerm() < b.getTerm() : a.getIndex() < b.getIndex();
  }

  public static Position later(Position a, Position b) {
    return isBefore(a, b) ? b : a;
  }
}
