package dev.flotilla.host.read;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.pages.Header;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Grant;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session that runs one read after another, each on a view of any database. It cannot write, and
 * waits for no page. One thread uses it at a time.
 */
final class SnapshotSession implements Backing {
  enum Outcome {
    ANSWERED,
    NEEDS_WORKER,

    /** The read has missed a page, wants to write, or leaves something on its stream. */
    NEEDS_LEADER
  }

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSession.class);

  final Buffer answer = new Buffer();

  private final NodeContext context;
  private final Session session;

  // The run.
  private @Nullable DatabaseView view;
  private TurnRunners.Pace pace = TurnRunners.Pace.FREE;
  private boolean isBrief;
  private boolean needsLeader;
  private long rowsRead;

  SnapshotSession(NodeContext context, Session.Factory sessions) {
    this.context = context;
    this.session = sessions.open(this);
  }

  /** The answer is good until {@link #release}, which must follow whatever the outcome. */
  Outcome run(
      DatabaseView on,
      Buffer requests,
      Grant grant,
      TurnRunners.Pace itsPace,
      boolean brief,
      long deadlineNanos) {
    view = on;
    pace = itsPace;
    isBrief = brief;
    needsLeader = false;
    SqlThread thread = SqlThread.current();
    thread.enter(on);
    try {
      session.start(requests, answer.clear(), grant, deadlineNanos);
      return outcomeOf(session.advance(brief));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError thrown) {
      LOG.debug("A read is left to its leader, which reports this if it is no accident", thrown);
      return Outcome.NEEDS_LEADER;
    } finally {
      if (needsLeader && !brief) {
        // SQLite has met an error of the disk, as far as it knows.
        session.close();
      } else {
        session.reset();
      }
      thread.leave();
      on.activity().onWork(itsPace.takeCpuNanos());
      view = null;
    }
  }

  private Outcome outcomeOf(Session.Progress progress) {
    if (needsLeader) {
      return Outcome.NEEDS_LEADER;
    }
    if (progress != Session.Progress.FINISHED) {
      return Outcome.NEEDS_WORKER;
    }
    if (view().hidesSizes() && session.isSpent()) {
      // It may have read them, as pragma_page_count does.
      return Outcome.NEEDS_LEADER;
    }
    if (!session.closedStream()) {
      if (!StreamState.getDefaultInstance().equals(session.pack())) {
        return Outcome.NEEDS_LEADER;
      }
      WireWriter.string(answer, Answer.BATON_FIELD_NUMBER, BatonFlags.UNUSED);
    }
    rowsRead = session.rowsRead();
    return Outcome.ANSWERED;
  }

  StatementCounts runs() {
    return session.runs();
  }

  void reportSlow(DatabaseView on) {
    view = on;
    session.reportSlow();
    view = null;
  }

  long rowsRead() {
    return rowsRead;
  }

  void release() {
    answer.clear();
    session.release();
  }

  /** See {@link Session#abandon}. For any thread. */
  void abandon() {
    session.abandon();
  }

  private DatabaseView view() {
    return requireNonNull(view);
  }

  @Override
  public void beginRead() {}

  @Override
  public void endRead() {}

  @Override
  public long contentId() {
    return view().contentId();
  }

  @Override
  public SchemaMemo schema() {
    return view().schema();
  }

  @Override
  public int pageCount() {
    return view().pageCount();
  }

  @Override
  public void read(int page, MemorySegment memory, long offset) {
    if (!view().copyPage(page, memory, offset)) {
      needsLeader = true;
      if (isBrief) {
        throw NeedsWorker.INSTANCE;
      }
      session.interrupt();
      throw Code.UNAVAILABLE.because("a page is not in this copy");
    }
    if (page == 1) {
      Header.addToCounters(memory, offset, view().version());
    }
  }

  @Override
  public byte[] header() {
    return view().header(this);
  }

  @Override
  public Lock beginWrite() {
    needsLeader = true;
    return Lock.BUSY;
  }

  @Override
  public void commit(StagedPages pages, int pageCount, long rowsWritten, boolean schemaChanged) {
    throw new IllegalStateException("a commit with no write lock");
  }

  @Override
  public void endWrite() {}

  @Override
  public @Nullable Restriction restriction() {
    return null;
  }

  @Override
  public Store.Room diskRoom() {
    return context.store().room();
  }

  @Override
  public boolean areWritesBlocked() {
    return view().record().getConfiguration().getBlockWrites();
  }

  /** The push that follows goes to the leader too, so that is where it is judged. */
  @Override
  public void checkAcceptsPushes() {
    needsLeader = true;
  }

  @Override
  public long sizeLimitBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public Tenant tenant() {
    return new Tenant(account(), view().id());
  }

  @Override
  public long account() {
    return view().record().getAccount();
  }

  @Override
  public void onSlow(String sql, long nanos, long rows) {
    view().onSlow(sql, nanos, rows);
  }

  @Override
  public void onProgress() {
    pace.onProgress();
  }

  @Override
  public boolean takeRation(long answerBytes) {
    return pace.takeRation(answerBytes);
  }
}
