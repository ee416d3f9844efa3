package dev.flotilla.sim.fleet;

import dev.flotilla.session.Backing;
import dev.flotilla.session.Session;
import dev.flotilla.session.Sessions;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.StreamState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Real SQLite sessions, made fit for a simulation. A simulated crash does not free their memory, so
 * the end of the run does. Their true size follows malloc and would not replay, so it is fixed.
 */
final class TrackedSessions implements AutoCloseable {
  private static final long SESSION_BYTES = 48 << 10;

  private final Set<Session> open = new LinkedHashSet<>();
  private final Set<Sessions> factories = new LinkedHashSet<>();

  Session open(Sessions factory, Backing backing) {
    factories.add(factory);
    Session session = factory.open(backing);
    open.add(session);
    return new Session() {
      @Override
      public Run start(List<StreamRequest> requests, boolean readOnly, long deadlineNanos) {
        return session.start(requests, readOnly, deadlineNanos);
      }

      @Override
      public boolean inTransaction() {
        return session.inTransaction();
      }

      @Override
      public boolean recycle() {
        return session.recycle();
      }

      @Override
      public StreamState pack() {
        return session.pack();
      }

      @Override
      public void unpack(StreamState state) {
        session.unpack(state);
      }

      @Override
      public long memoryBytes() {
        return SESSION_BYTES;
      }

      @Override
      public void retire() {
        open.remove(session);
        session.retire();
      }

      @Override
      public void close() {
        open.remove(session);
        session.close();
      }
    };
  }

  @Override
  public void close() {
    open.forEach(Session::close);
    factories.forEach(Sessions::closeSpares);
  }
}
