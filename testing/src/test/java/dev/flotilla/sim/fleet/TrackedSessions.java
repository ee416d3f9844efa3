package dev.flotilla.sim.fleet;

import com.google.common.collect.MapMaker;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Libc;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sim.World;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.WriteKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Real SQLite sessions, made fit for a simulation. A simulated crash does not free their memory, so
 * the end of the run does. Their true size follows malloc and would not replay, so it is fixed.
 */
public final class TrackedSessions implements AutoCloseable {
  private static final long SESSION_BYTES = 48 << 10;

  private final Set<Session> open = new LinkedHashSet<>();
  private final Set<Sessions> factories = new LinkedHashSet<>();

  private final Map<Buffer, Long> leaderRanAt = new MapMaker().weakKeys().makeMap();
  private final World world;

  TrackedSessions(World world) {
    this.world = world;
  }

  /**
   * When a leader last began to run this very buffer, which only an edge's own host is given.
   * Otherwise zero. A copy does not count, since it cannot know of a delete after its question.
   */
  public long leaderRanAt(Buffer requests) {
    return leaderRanAt.getOrDefault(requests, 0L);
  }

  Session open(Sessions factory, Backing backing) {
    factories.add(factory);
    Session session = factory.open(backing);
    return new Session() {
      @Override
      public void start(Buffer requests, Buffer answer, Grant grant, long deadlineNanos) {
        open.add(session);
        if (!(SqlThread.subjectOf(Libc.threadId()) instanceof DatabaseView view
            && view.keepsPages())) {
          leaderRanAt.put(requests, world.nanos());
        }
        session.start(requests, answer, grant, deadlineNanos);
      }

      @Override
      public Progress advance(boolean brief) {
        return session.advance(brief);
      }

      @Override
      public boolean closedStream() {
        return session.closedStream();
      }

      @Override
      public boolean inTransaction() {
        return session.inTransaction();
      }

      @Override
      public StreamState numbers() {
        return session.numbers();
      }

      @Override
      public boolean isSpent() {
        return session.isSpent();
      }

      @Override
      public boolean isTied() {
        return session.isTied();
      }

      @Override
      public List<WriteKey> writeKeys() {
        return session.writeKeys();
      }

      @Override
      public StatementCounts runs() {
        return session.runs();
      }

      @Override
      public void reportSlow() {
        session.reportSlow();
      }

      @Override
      public long rowsRead() {
        return session.rowsRead();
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
      public void reset() {
        open.remove(session);
        session.reset();
      }

      @Override
      public void interrupt(String reason) {
        session.interrupt(reason);
      }

      @Override
      public void abandon() {
        session.abandon();
      }

      @Override
      public void release() {
        session.release();
      }

      @Override
      public void close() {
        open.remove(session);
        session.close();
      }

      @Override
      public long memoryBytes() {
        return SESSION_BYTES;
      }

      @Override
      public long undrawnBytes() {
        return memoryBytes();
      }

      @Override
      public long storedSqlBytes() {
        return 0;
      }
    };
  }

  @Override
  public void close() {
    open.forEach(Session::close);
    factories.forEach(Sessions::closeIdle);
  }
}
