package dev.flotilla.object;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.BriefPace;
import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.object.session.Draft;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.session.ReadWriteSession;
import dev.flotilla.object.session.StoredView;
import dev.flotilla.object.version.Version;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline's SQL on the client loop where it arrived, as a {@link Draft}, and passes it on
 * with that. The node's loop judges the call as any other, and then only has to publish the commit.
 * It belongs to its loop.
 */
public final class Drafter implements QueryCall.Reader {

  private final AwakeDatabases awake;
  private final Resources node;
  private final Loop loop;
  private final QueryScheduler scheduler;
  private final BiPredicate<Grant, Database> admits;
  private final BriefPace pace;
  private final PipelinePeek peek = new PipelinePeek();

  /** {@code admits} says whether a token reaches a database whose SQL may run here. */
  public Drafter(
      AwakeDatabases awake,
      Loop loop,
      QueryScheduler scheduler,
      BiPredicate<Grant, Database> admits) {
    this.awake = awake;
    this.node = awake.resources();
    this.loop = loop;
    this.scheduler = scheduler;
    this.admits = admits;
    this.pace = new BriefPace(loop, awake.workers);
  }

  @Override
  public boolean tryRead(QueryCall call) {
    loop.checkOwner();
    StoredView.Source source = awake.findWarm(call.route.getId());
    if (source == null || call.requests.size() > PipelinePeek.MAX_BRIEF_BYTES) {
      return false;
    }
    StreamState carried = Batons.stateIn(call.baton, source.database().id());
    if (carried == null && !call.baton.isEmpty()) {
      return false;
    }
    scheduler.submit(new Arrival(call, source.database(), carried), loop.nanoTime());
    return true;
  }

  /** Gives a {@link Draft}, or why there is none if that matters to the object. */
  private @Nullable Object draft(
      QueryCall call, OpenDatabase database, @Nullable StreamState carried) {
    Database record = database.record;
    if (!call.isWanted()
        || !admits.test(call.grant, record)
        || database.usageGate.wouldRefuse(record, database.activity)) {
      return null;
    }
    if (peek.leavesTransaction(call.requests)) {
      return database.lock.isFree() ? Draft.Skipped.LEAVES_TRANSACTION : null;
    }
    boolean isRead = call.grant.getReadOnly() || peek.looksLikeRead(call.requests);
    Version base = isRead ? database.pages.stored() : database.pages.head();
    if (base.header == null || !base.schema.isKnown()) {
      return null;
    }
    if (isRead) {
      return run(call, database, carried, base);
    }
    if (base.isDrafted || !database.lock.isFree() || !database.lock.hasRoomAfter(0)) {
      return Draft.Skipped.CONTENDED;
    }
    base.isDrafted = true;
    Draft draft = run(call, database, carried, base);
    base.isDrafted = draft.commits();
    return draft;
  }

  private Draft run(
      QueryCall call, OpenDatabase database, @Nullable StreamState carried, Version base) {
    node.workers.onBriefQuery(database.account, database.id());
    ReadWriteSession connection = node.connections.take(database);
    Draft draft = new Draft(database, connection, base, carried);
    long limitNanos = MILLISECONDS.toNanos(database.usageGate.requestMillis(database.record));
    connection.setRequest(Request.writeKeyOf(call), /* sender= */ null, /* quota= */ null);
    connection.setQueueing(/* isAwaited= */ false, /* wasKeptWaiting= */ false, 0);
    connection.start(call.requests, call.grant, carried, loop.nanoTime() + limitNanos);
    draft.run(pace.start());
    return draft;
  }

  private final class Arrival implements QueryScheduler.Entry {
    private final QueryCall call;
    private final OpenDatabase database;
    private final @Nullable StreamState carried;

    Arrival(QueryCall call, OpenDatabase database, @Nullable StreamState carried) {
      this.call = call;
      this.database = database;
      this.carried = carried;
    }

    @Override
    public Tenant tenant() {
      return call.tenant();
    }

    @Override
    public boolean continuesStream() {
      return carried != null;
    }

    @Override
    public void run() {
      try {
        call.triedOn = draft(call, database, carried);
      } catch (RuntimeException bug) {
        call.fail(Failure.contain(bug));
        return;
      }
      call.passOn();
    }

    @Override
    public void refuse(Failure overloaded) {
      call.fail(overloaded);
    }
  }
}
