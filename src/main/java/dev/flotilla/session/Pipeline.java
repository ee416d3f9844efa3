package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.PROTOCOL_ERROR;

import dev.flotilla.sqlite.Script;
import dev.flotilla.wire.hrana.Autocommit;
import dev.flotilla.wire.hrana.BatchRan;
import dev.flotilla.wire.hrana.Described;
import dev.flotilla.wire.hrana.Executed;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works through a pipeline's requests. A method that returns null has met a busy write lock, and
 * carries on from the same place when it is called again.
 */
final class Pipeline implements Session.Run {
  private static final Nothing NOTHING = Nothing.getDefaultInstance();

  private final SqlSession session;
  private final List<StreamRequest> requests;
  private final Terms terms;
  private final List<StreamResult> results;
  private boolean closedStream;
  private volatile @Nullable Thread worker;

  // The place within the current request.
  private @Nullable BatchProgress batch;
  private @Nullable Script script;
  private @Nullable Execution waiting;

  Pipeline(SqlSession session, List<StreamRequest> requests, Terms terms) {
    this.session = session;
    this.requests = requests;
    this.terms = terms;
    this.results = new ArrayList<>(requests.size());
  }

  @Override
  public boolean advance() {
    worker = Thread.currentThread();
    try {
      return runRemaining();
    } finally {
      worker = null;
    }
  }

  private boolean runRemaining() {
    session.wake(this);
    while (results.size() < requests.size()) {
      StreamResult.Builder result = StreamResult.newBuilder();
      try {
        StreamResponse.Builder response = respond(requests.get(results.size()));
        if (response == null) {
          session.rest(/* finished= */ false);
          return false;
        }
        result.setOk(response);
      } catch (SqlFailure failure) {
        result.setError(terms.answer().error(failure));
      }
      leaveRequest();
      results.add(result.build());
    }
    session.rest(/* finished= */ true);
    return true;
  }

  private StreamResponse.@Nullable Builder respond(StreamRequest request) {
    if (closedStream) {
      throw PROTOCOL_ERROR.because("the stream is closed");
    }
    StreamResponse.Builder response = StreamResponse.newBuilder();
    return switch (request.getRequestCase()) {
      case EXECUTE -> {
        StmtResult result = execute(request.getExecute().getStmt());
        yield result == null ? null : response.setExecute(Executed.newBuilder().setResult(result));
      }
      case BATCH -> {
        BatchRan ran = runBatch(request.getBatch().getBatch());
        yield ran == null ? null : response.setBatch(ran);
      }
      case SEQUENCE -> runSequence(request.getSequence()) ? response.setSequence(NOTHING) : null;
      case DESCRIBE -> {
        String sql = session.storedSql().resolve(request.getDescribe());
        yield response.setDescribe(
            Described.newBuilder().setResult(session.runner(terms).describe(sql, terms)));
      }
      case STORE_SQL -> {
        session.storedSql().store(request.getStoreSql().getSqlId(), request.getStoreSql().getSql());
        yield response.setStoreSql(NOTHING);
      }
      case CLOSE_SQL -> {
        session.storedSql().close(request.getCloseSql().getSqlId());
        yield response.setCloseSql(NOTHING);
      }
      case GET_AUTOCOMMIT ->
          response.setGetAutocommit(
              Autocommit.newBuilder().setIsAutocommit(!session.inTransaction()));
      case CLOSE -> {
        session.endStream();
        closedStream = true;
        yield response.setClose(NOTHING);
      }
      case REQUEST_NOT_SET -> throw PROTOCOL_ERROR.because("the request has no known type");
    };
  }

  private @Nullable StmtResult execute(Stmt stmt) {
    if (waiting != null) {
      return run(waiting);
    }
    String sql = session.storedSql().resolve(stmt);
    return session.upgradeIndexes(terms)
        ? run(session.runner(terms).start(sql, stmt, terms))
        : null;
  }

  private @Nullable StmtResult run(Execution execution) {
    waiting = null;
    StmtResult result = session.runner(terms).advance(execution);
    if (result == null) {
      waiting = execution;
    }
    return result;
  }

  private @Nullable BatchRan runBatch(StepList steps) {
    if (batch == null) {
      batch = new BatchProgress(steps.getStepsList());
    }
    for (Stmt stmt; (stmt = batch.current(!session.inTransaction())) != null; ) {
      try {
        StmtResult result = execute(stmt);
        if (result == null) {
          return null;
        }
        batch.succeeded(result);
      } catch (SqlFailure failure) {
        batch.failed(terms.answer().error(failure));
      }
    }
    return BatchRan.newBuilder().setResult(batch.result()).build();
  }

  private boolean runSequence(SqlText text) {
    if (script == null) {
      script = Compiler.script(session.storedSql().resolve(text));
    }
    if (!session.upgradeIndexes(terms)) {
      return false;
    }
    long answerBytes = terms.answer().bytes();
    while (true) {
      Execution next = waiting != null ? waiting : session.runner(terms).startNext(script, terms);
      if (next == null) {
        return true;
      }
      if (run(next) == null) {
        return false;
      }
      terms.answer().truncate(answerBytes);
    }
  }

  /** Lets go of whatever the current request holds. */
  void leaveRequest() {
    batch = null;
    if (script != null) {
      script.close();
      script = null;
    }
    if (waiting != null) {
      waiting.prepared().release();
      waiting = null;
    }
  }

  @Override
  public List<StreamResult> results() {
    return results;
  }

  @Override
  public boolean closedStream() {
    return closedStream;
  }

  @Override
  public long rowsRead() {
    return terms.rowsRead();
  }

  @Override
  public void interrupt() {
    terms.interrupt();
  }

  @Override
  public @Nullable Thread worker() {
    return worker;
  }

  @Override
  public void abandon() {
    interrupt();
    session.abandon();
  }

  @Override
  public void release() {
    terms.answer().release();
    terms.committedPages().close();
  }
}
