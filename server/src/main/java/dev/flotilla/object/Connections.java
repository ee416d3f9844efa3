package dev.flotilla.object;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.session.Session;
import java.util.ArrayDeque;
import java.util.Deque;

/** A node's idle connections. The one used last is used next, so it is in the processor's cache. */
final class Connections {
  private static final int MAX_IDLE = 512;

  private final Session.Factory sessions;
  private final Workers workers;
  private final NodeContext context;
  private final Deque<Connection> idle = new ArrayDeque<>();

  Connections(Session.Factory sessions, Workers workers, NodeContext context) {
    this.sessions = sessions;
    this.workers = workers;
    this.context = context;
  }

  Connection take(OpenDatabase database) {
    Connection connection = idle.pollLast();
    if (connection == null) {
      return open(database);
    }
    connection.moveTo(database);
    return connection;
  }

  /** For any thread. */
  Connection open(OpenDatabase database) {
    return new Connection(sessions, context.background(), database);
  }

  /** Takes back one whose session has been reset. */
  void recycle(Connection connection) {
    if (idle.size() < MAX_IDLE) {
      idle.addLast(connection);
    } else {
      connection.session.close();
    }
  }

  /** On a worker, since it may have much to roll back. No turn may be running. */
  void close(Connection connection) {
    connection.runUnder(Workers.Pace.FREE, /* mayWait= */ true);
    workers.of(connection.account()).execute(connection.session::close);
  }
}
