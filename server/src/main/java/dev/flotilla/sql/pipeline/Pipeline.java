package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.PROTOCOL_ERROR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.flotilla.protocol.AutocommitQuestion;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.alter.AlterColumn;
import dev.flotilla.sql.alter.CompoundStatement;
import dev.flotilla.sql.alter.IndexBacklog;
import dev.flotilla.sql.alter.StaleIndexes;
import dev.flotilla.sql.connection.AnswerWriter;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.StatementRequest;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StoredSql;
import dev.flotilla.sqlite.Script;
import dev.flotilla.wire.hrana.Autocommit;
import dev.flotilla.wire.hrana.BatchRan;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Described;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Executed;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Works through a pipeline's requests where they lie, and writes their results. A method that
 * returns false has met a busy write lock, and carries on from there when it is called again.
 */
final class Pipeline {
  /** The field of an answer that holds its results. */
  private static final int RESULTS = 2;

  private static final int MAP_KEY = 1;
  private static final int MAP_VALUE = 2;
  private static final int MAX_BRIEF_BYTES = 32 << 10;
  private static final int MAX_SEARCHED_BYTES = 32 << 10;
  private static final int NOWHERE = -1;

  private final SqlSession session;
  private final StoredSql storedSql;
  private final PipelineTerms terms;
  private final AnswerWriter answer;
  private final WireReader requests = new WireReader();
  private final WireReader request = new WireReader();
  private final StatementRequest statement;
  private final KeysRule keysRule;
  private final KeptColumns keptColumns;
  private final BatchSteps batch = new BatchSteps();
  private final DroppedParents droppedParents = new DroppedParents();
  private final IgnoredKeysPragma ignoredPragma = new IgnoredKeysPragma();
  private @Nullable Buffer allRequests;
  private int requestBytes;
  private boolean closedStream;
  private boolean hasPushed;
  private boolean hasSeenToBacklog;

  // The current request: its type, where its result and the fields within that start, and its work.
  private int type;
  private int resultAt = NOWHERE;
  private int responseAt;
  private int bodyAt;
  private int batchAt = NOWHERE;
  private @Nullable Script script;
  private boolean ownsTransaction;
  private @Nullable SqlFailure lastStepFailure;
  private @Nullable CompoundStatement compound;
  private @Nullable Push push;
  private boolean waiting;

  private final Runnable startAgain = this::startAgain;

  Pipeline(SqlSession session, StoredSql storedSql, PipelineTerms terms) {
    this.session = session;
    this.storedSql = storedSql;
    this.terms = terms;
    this.answer = terms.answer();
    this.statement = new StatementRequest(storedSql);
    this.keysRule = new KeysRule(session, storedSql, terms, ignoredPragma);
    this.keptColumns = new KeptColumns(terms);
    terms.setMayHaveLostStream(this::isServerless);
  }

  void start(Buffer encoded) {
    requests.open(encoded);
    allRequests = encoded;
    requestBytes = encoded.size();
    closedStream = false;
    hasPushed = false;
    hasSeenToBacklog = false;
    keysRule.start();
  }

  boolean advance() {
    if (requestBytes > MAX_BRIEF_BYTES) {
      terms.beforeLongWork();
    }
    Buffer out = answer.out();
    while (resultAt != NOWHERE || nextRequest(out)) {
      try {
        if (!respond(out)) {
          return false;
        }
        WireWriter.end(out, bodyAt);
        WireWriter.end(out, responseAt);
      } catch (SqlFailure failure) {
        out.truncate(resultAt);
        onFailed(failure);
        answer.writeError(
            StreamResult.ERROR_FIELD_NUMBER, push == null ? failure : push.giveUp(failure));
      }
      WireWriter.end(out, resultAt);
      leaveRequest();
    }
    if (hasPushed) {
      // Its client neither goes on with the stream nor closes it.
      closeStream();
    }
    if (!closedStream && keysRule.mustEndStream()) {
      expireStream(out);
    }
    drop();
    return true;
  }

  /** A response has the same field number as its request. */
  private boolean nextRequest(Buffer out) {
    if (!requests.next(PipelineRequest.REQUESTS_FIELD_NUMBER)) {
      return false;
    }
    type = request.enter(requests).next() ? request.field() : 0;
    resultAt = WireWriter.begin(out, RESULTS);
    responseAt = WireWriter.begin(out, StreamResult.OK_FIELD_NUMBER);
    bodyAt = WireWriter.begin(out, type);
    if (type != 0) {
      request.enter(request);
    }
    return true;
  }

  private boolean respond(Buffer out) {
    if (closedStream) {
      throw PROTOCOL_ERROR.because("the stream is closed");
    }
    switch (type) {
      case StreamRequest.EXECUTE_FIELD_NUMBER -> {
        return isReady()
            && execute(request, Execute.STMT_FIELD_NUMBER, Executed.RESULT_FIELD_NUMBER);
      }
      case StreamRequest.BATCH_FIELD_NUMBER -> {
        return isReady() && runBatch(out);
      }
      case StreamRequest.SEQUENCE_FIELD_NUMBER -> {
        terms.beforeLongWork();
        return isReady() && runSequence();
      }
      case StreamRequest.DESCRIBE_FIELD_NUMBER -> {
        statement.read(request);
        WireWriter.message(out, Described.RESULT_FIELD_NUMBER, describe());
      }
      case StreamRequest.STORE_SQL_FIELD_NUMBER -> storedSql.store(request);
      case StreamRequest.CLOSE_SQL_FIELD_NUMBER -> storedSql.close(request);
      case StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER -> {
        if (!session.inTransaction()) {
          WireWriter.number(out, Autocommit.IS_AUTOCOMMIT_FIELD_NUMBER, 1);
        }
      }
      case StreamRequest.CLOSE_FIELD_NUMBER -> closeStream();
      default -> throw PROTOCOL_ERROR.because("the request has no known type");
    }
    return true;
  }

  private void closeStream() {
    session.endStream();
    closedStream = true;
  }

  /** With no baton at all, its client would go on in a new stream, and hear of nothing. */
  private void expireStream(Buffer out) {
    String baton = BatonFlags.ofEndedStream(isServerless(), session.inTransaction());
    closeStream();
    WireWriter.string(out, Answer.BATON_FIELD_NUMBER, baton);
  }

  private DescribeResult describe() {
    try {
      return session.runner().describe(statement);
    } catch (SqlFailure failure) {
      var _ = AlterColumn.inPlaceOf(failure, statement);
      // A write with no parameters and no columns.
      return DescribeResult.getDefaultInstance();
    }
  }

  private boolean isReady() {
    keysRule.check(requireNonNull(allRequests));
    if (!waiting && !session.upgradeIndexes()) {
      return false;
    }
    if (!hasSeenToBacklog && !waiting && session.runner().schema().hasBacklog()) {
      new IndexBacklog(session.runner(), terms).work();
    }
    hasSeenToBacklog = true;
    return true;
  }

  /** Runs the statement in one field of {@code parent}, and writes its result as another. */
  private boolean execute(WireReader parent, int stmtField, int resultField) {
    if (!waiting) {
      statement.read(parent, stmtField);
    }
    if (!keepsWaiting()) {
      beforeStatement();
      try {
        session.runner().start(statement);
        onStarted();
      } catch (SqlFailure failure) {
        compound = AlterColumn.inPlaceOf(failure, statement);
      }
    }
    return run(resultField);
  }

  private void onStarted() {
    try {
      droppedParents.onStarted(session.runner());
      ignoredPragma.onStarted(session.runner());
      if (push == null) {
        // A replica cannot take its change back, so this would hold up all its later ones.
        keptColumns.onStarted(session.runner());
      }
      compound = StaleIndexes.admitStarted(session.runner(), terms, startAgain);
    } catch (SqlFailure failure) {
      session.runner().dropStatement();
      throw failure;
    }
  }

  /**
   * {@code @tursodatabase/serverless} keeps one stream for all that its app does. After an HTTP
   * error or a broken connection it turns to a new one, and tells neither its app nor us.
   */
  private boolean isServerless() {
    return allRequests != null && new AutocommitQuestion().ends(allRequests);
  }

  private void beforeStatement() {
    ownsTransaction =
        ownsTransaction || !session.inTransaction() || session.runner().transaction().isHalted();
  }

  private void onFailed(SqlFailure failure) {
    if (session.inTransaction()) {
      session.runner().transaction().onFailed(failure);
    }
  }

  /**
   * For a script or a batch that has ended in a failure. Its app may not know of the transaction
   * that it began or resumed, in which the app's later writes would never commit.
   */
  private void haltOwnTransaction(SqlFailure failure) {
    if (ownsTransaction && session.inTransaction() && isServerless()) {
      session.runner().transaction().halt(failure);
    }
  }

  private void startAgain() {
    if (script == null) {
      session.runner().start(statement);
    } else {
      script.stepBack();
      var _ = session.runner().startNext(script);
    }
  }

  /** Whether a statement waits for the lock, and need not be compiled again for a new schema. */
  private boolean keepsWaiting() {
    if (waiting && session.runner().dropIfOutdated()) {
      waiting = false;
      if (script != null) {
        script.stepBack();
      }
    }
    return waiting;
  }

  private boolean run(int resultField) {
    waiting = false;
    Buffer out = answer.out();
    int before = out.size();
    int at = WireWriter.begin(out, resultField);
    CompoundStatement running = compound;
    compound = null;
    if (running != null ? running.run(session.runner(), terms) : session.runner().advance()) {
      if (running == null) {
        droppedParents.onFinished(session.runner());
      }
      WireWriter.end(out, at);
    } else {
      out.truncate(before);
      compound = running;
      waiting = true;
    }
    return !waiting;
  }

  private boolean runBatch(Buffer out) {
    if (batchAt == NOWHERE) {
      batch.open(request, RunBatch.BATCH_FIELD_NUMBER);
      batchAt = WireWriter.begin(out, BatchRan.RESULT_FIELD_NUMBER);
      if (batch.isPush()) {
        terms.beforeLongWork();
        hasPushed = true;
        push = Push.begin(session.runner(), terms, batch.receipt());
      } else if (batch.selectsReceipt()) {
        // A replica that has lost a change sends nothing more, and its push() must throw too.
        Push.checkAccepted(terms);
      }
    }
    while (waiting || batch.nextStep(!session.inTransaction())) {
      if (push != null && !waiting && !push.beforeStep(batch.step())) {
        batch.succeeded();
        continue;
      }
      int before = out.size();
      int entry = beginEntry(out, BatchResult.STEP_RESULTS_FIELD_NUMBER);
      lastStepFailure = null;
      try {
        if (!execute(batch.step(), BatchSteps.STMT_FIELD, MAP_VALUE)) {
          out.truncate(before);
          return false;
        }
        if (push != null) {
          push.afterStep();
        }
        batch.succeeded();
      } catch (SqlFailure failure) {
        out.truncate(before);
        if (push != null && push.isDoneDespite(failure)) {
          batch.succeeded();
          continue;
        }
        if (push != null && !push.goesOnAfter(failure)) {
          throw failure;
        }
        onFailed(failure);
        entry = beginEntry(out, BatchResult.STEP_ERRORS_FIELD_NUMBER);
        answer.writeError(MAP_VALUE, failure);
        batch.failed();
        lastStepFailure = failure;
      }
      WireWriter.end(out, entry);
    }
    WireWriter.end(out, batchAt);
    if (lastStepFailure != null) {
      haltOwnTransaction(lastStepFailure);
    }
    return true;
  }

  private int beginEntry(Buffer out, int map) {
    int entry = WireWriter.begin(out, map);
    WireWriter.number(out, MAP_KEY, batch.index());
    return entry;
  }

  private boolean runSequence() {
    if (script == null) {
      statement.read(request);
      script = statement.script();
    }
    try {
      return runScript(script);
    } catch (SqlFailure failure) {
      onFailed(failure);
      haltOwnTransaction(failure);
      throw failure;
    }
  }

  private boolean runScript(Script text) {
    long chargedBytes = answer.chargedBytes();
    while (keepsWaiting() || startNext(text)) {
      if (!run(Executed.RESULT_FIELD_NUMBER)) {
        return false;
      }
      answer.out().truncate(bodyAt);
      answer.refundTo(chargedBytes);
    }
    return true;
  }

  private boolean startNext(Script text) {
    beforeStatement();
    try {
      if (!session.runner().startNext(text)) {
        return false;
      }
      onStarted();
    } catch (SqlFailure failure) {
      compound = AlterColumn.inPlaceOf(failure, text);
    }
    return true;
  }

  private void leaveRequest() {
    resultAt = NOWHERE;
    batchAt = NOWHERE;
    push = null;
    ownsTransaction = false;
    lastStepFailure = null;
    compound = null;
    waiting = false;
    if (script != null) {
      script.close();
      script = null;
    }
  }

  /** Lets go of the requests, which may be large. */
  void drop() {
    leaveRequest();
    if (requestBytes > 0) {
      allRequests = null;
      requestBytes = 0;
      requests.close();
      request.close();
      statement.close();
      batch.close();
    }
  }

  /** False only if the stream ends with this pipeline, and none of its SQL has the word. */
  boolean streamMayMention(String lowerCaseWord) {
    Buffer all = allRequests;
    if (all == null || all.size() + storedSql.bytes() > MAX_SEARCHED_BYTES || !hasClose(all)) {
      return true;
    }
    String text = new String(all.array(), 0, all.size(), ISO_8859_1) + storedSql.texts().values();
    return text.toLowerCase(Locale.ROOT).contains(lowerCaseWord);
  }

  static boolean hasClose(Buffer all) {
    WireReader list = new WireReader().open(all);
    WireReader each = new WireReader();
    while (list.next(PipelineRequest.REQUESTS_FIELD_NUMBER)) {
      if (each.enter(list).next() && each.field() == StreamRequest.CLOSE_FIELD_NUMBER) {
        return true;
      }
    }
    return false;
  }

  /** Whether it must remember that its stream was refused a PRAGMA. */
  boolean tiesStream() {
    return ignoredPragma.wasRefused();
  }

  void onStreamEnded() {
    ignoredPragma.onStreamEnded();
  }

  boolean closedStream() {
    return closedStream;
  }
}
