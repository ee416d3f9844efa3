package dev.flotilla.object;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Grant;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers lone reads on a thread other than the node's loop, so that they use all of a node's
 * cores. It takes the last stored version, reads only what is in memory, and afterward checks that
 * the object still serves. Only a shard's only voter can: other leaders must ask a quorum, on the
 * loop. Whatever else happens, it leaves the query to the loop.
 */
final class LoneReader implements QueryCall.Reader {
  private final Resources node;
  private final Function<String, @Nullable OpenDatabase> byId;
  private final BiPredicate<Grant, Database> admits;
  private final PipelinePeek peek = new PipelinePeek();
  private final BriefPace pace;
  private @Nullable SessionView idle;

  LoneReader(
      Resources node,
      Function<String, @Nullable OpenDatabase> byId,
      BiPredicate<Grant, Database> admits) {
    this.node = node;
    this.byId = byId;
    this.admits = admits;
    this.pace = new BriefPace(node.loop, node.workers);
  }

  @Override
  public boolean tryRead(QueryCall call) {
    OpenDatabase database = byId.apply(call.route.getId());
    if (database == null
        || !database.shard.leadsAlone()
        || !call.baton.isEmpty()
        || !call.idempotencyKey.isEmpty()
        || !Engine.mayBeBrief(call.requests, database.pages)
        || !peek.closesStream(call.requests)
        || !peek.looksLikeRead(call.requests)
        || !admits.test(call.grant, database.record)) {
      return false;
    }
    SessionView connection = idle != null ? idle : node.connections.open(database);
    idle = null;
    connection.moveTo(database);
    Session session = connection.session;
    boolean answers = run(connection, database, call) && session.closedStream();
    long rowsRead = session.rowsRead();
    session.reset();
    connection.endTurn();
    answers &= database.shard.leadsAlone() && !database.stopped;
    if (answers) {
      database.used = true;
      database.activity.onAnswer(rowsRead);
      call.succeed(connection.answer);
    }
    session.release();
    idle = connection;
    return answers;
  }

  private boolean run(SessionView connection, OpenDatabase database, QueryCall call) {
    long limitNanos = MILLISECONDS.toNanos(node.context.limits().requestMillis());
    connection.beginTurn(database.pages.stored(), /* mayWrite= */ false);
    node.workers.onBriefQuery(database.account);
    connection.runUnder(pace.start(), /* mayWait= */ false);
    SqlThread thread = SqlThread.current();
    thread.enter(database);
    try {
      connection.session.start(
          call.requests,
          connection.answer.clear(),
          call.grant.getReadOnly(),
          node.loop.nanoTime() + limitNanos);
      return connection.session.advance(/* brief= */ true) == Session.Progress.FINISHED;
    } catch (RuntimeException forTheLoopToReport) {
      return false;
    } finally {
      thread.leave();
    }
  }
}
