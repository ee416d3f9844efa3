package dev.flotilla.object.session;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.sql.pipeline.Session;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A node's idle connections. The one used last is used next, so it is in the processor's cache.
 * Thread-safe, but for {@link #close}.
 */
public final class ReadWriteSessions {
  private static final int MAX_IDLE = 512;

  private final Session.Factory sessions;
  private final TurnRunners workers;
  private final NodeContext context;
  private final KeptConnections kept;
  private final Deque<ReadWriteSession> idle = new ArrayDeque<>();

  public ReadWriteSessions(Session.Factory sessions, TurnRunners workers, NodeContext context) {
    this.sessions = sessions;
    this.workers = workers;
    this.context = context;
    this.kept = new KeptConnections(sessions.statementMemory());
    context.metrics().gauge("flotilla.objects.kept.bytes", kept, KeptConnections::total);
  }

  public ReadWriteSession take(OpenDatabase database) {
    ReadWriteSession connection;
    synchronized (idle) {
      connection = idle.pollLast();
    }
    if (connection == null) {
      return open(database);
    }
    connection.moveTo(database);
    return connection;
  }

  ReadWriteSession open(OpenDatabase database) {
    return new ReadWriteSession(sessions, kept, context.background(), database);
  }

  /** Takes back one whose session has been reset. */
  public void recycle(ReadWriteSession connection) {
    synchronized (idle) {
      if (idle.size() < MAX_IDLE) {
        idle.addLast(connection);
      }
    }
  }

  /** On a worker, since it may have much to roll back. No turn may be running. */
  public void close(ReadWriteSession connection) {
    connection.runUnder(TurnRunners.Pace.FREE, /* mayWait= */ true);
    connection.keep();
    workers
        .of(connection.tenant())
        .execute(() -> {
          connection.session.close();
          connection.keep();
        });
  }
}
