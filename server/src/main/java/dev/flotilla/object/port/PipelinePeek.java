package dev.flotilla.object.port;

import static dev.flotilla.protocol.AutocommitQuestion.enterLast;

import com.google.common.base.Ascii;
import dev.flotilla.protocol.AutocommitQuestion;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.text.ReadingPragmas;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be told of an encoded pipeline without running it. For one thread. */
public final class PipelinePeek {
  /** A longer pipeline is not tried on a loop. */
  public static final int MAX_BRIEF_BYTES = 16 << 10;

  private static final String[] QUERIES = {"select", "values"};
  private static final String[] TRANSACTIONS = {"begin", "commit", "end", "rollback"};
  private static final String[] ENDINGS = {"commit", "end", "rollback"};
  private static final String[] BEGIN = {"begin"};
  private static final String[] BEGIN_READ_ONLY = {"begin transaction readonly"};
  private static final String[] WRITES = {"insert", "update", "delete", "replace"};
  private static final String[] WITH = {"with"};
  private static final String[] PRAGMA = {"pragma"};
  private static final int MAX_PRAGMA_BYTES = 256;

  private interface TextTest {
    /** {@code text} is null for a statement that names a stored one. */
    boolean passes(@Nullable WireReader text);
  }

  private final TextTest readsBeforeClose = text -> textReads(text, /* closes= */ true);
  private final TextTest readsOnOpenStream = text -> textReads(text, /* closes= */ false);
  private final TextTest followTransaction = this::followTransaction;
  private final WireReader pipeline = new WireReader();
  private final WireReader request = new WireReader();
  private final WireReader step = new WireReader();
  private final AutocommitQuestion autocommitQuestion = new AutocommitQuestion();

  // What the last look at all statements met. One that begins with WITH may be a write.
  private boolean sawWith;

  private boolean leavesTransaction;
  private boolean sawPragma;
  private boolean isInReadOnlyTransaction;

  /** Whether the statement that is being looked at is only stored. */
  private boolean isStoring;

  public boolean closesStream(Buffer requests) {
    return enterLast(request, pipeline.open(requests)).next(StreamRequest.CLOSE_FIELD_NUMBER);
  }

  public boolean asksAutocommit(Buffer requests) {
    return autocommitQuestion.ends(requests);
  }

  /** Whether that is all it does. */
  public boolean onlyAsksAutocommit(Buffer requests) {
    return pipeline.open(requests).next()
        && request.enter(pipeline).next()
        && request.field() == StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER
        && !pipeline.next();
  }

  /**
   * A guess, from each statement's first word, that the pipeline only reads and leaves no
   * transaction open that could write. A wrong one costs a second run, and never an answer.
   */
  public boolean looksLikeRead(Buffer requests) {
    return onlyReads(closesStream(requests));
  }

  /**
   * Whether a call looks as if it would only read, on a new stream of which nothing need be kept.
   * Any host could then answer it. A WebSocket's client may close its stream in a later call.
   */
  public boolean isLoneRead(QueryCall call) {
    if (!call.baton.isEmpty()
        || !call.idempotencyKey.isEmpty()
        || call.requests.size() > MAX_BRIEF_BYTES) {
      return false;
    }
    boolean closes = closesStream(call.requests);
    return onlyReads(/* closes= */ true)
        && !sawPragma
        && (closes || (call.endsWithEdge && !leavesTransaction));
  }

  /** Of the pipeline that was opened last. */
  private boolean onlyReads(boolean closes) {
    leavesTransaction = false;
    sawPragma = false;
    isInReadOnlyTransaction = false;

    return allTexts(closes ? readsBeforeClose : readsOnOpenStream);
  }

  /** A guess, from each statement's first word, that a transaction is open at its end. */
  public boolean leavesTransaction(Buffer requests) {
    leavesTransaction = false;
    return !closesStream(requests) && (!allTexts(followTransaction) || leavesTransaction);
  }

  /**
   * Whether, by each statement's first word, it only reads, or begins a transaction and does not
   * end it. Its stream must have no stored SQL yet.
   */
  public boolean commitsNothing(Buffer requests) {
    if (looksLikeRead(requests)) {
      return true;
    }
    leavesTransaction = false;
    return allTexts(this::staysInTransaction);
  }

  private boolean staysInTransaction(@Nullable WireReader text) {
    // Any other statement could be a COMMIT, however it is spelled.
    if (text != null
        && Stream.of(BEGIN, QUERIES, WITH, WRITES).noneMatch(it -> startsWithOneOf(text, it))) {
      return false;
    }
    leavesTransaction |= !isStoring && text != null && startsWithOneOf(text, BEGIN);
    return isStoring || leavesTransaction;
  }

  private boolean followTransaction(@Nullable WireReader text) {
    if (text != null && startsWithOneOf(text, TRANSACTIONS)) {
      leavesTransaction = startsWithOneOf(text, BEGIN);
    }
    return true;
  }

  /** Whether the pipeline that was opened last has no script, and each statement passes. */
  private boolean allTexts(TextTest test) {
    for (pipeline.rewind(); pipeline.next(); ) {
      if (request.enter(pipeline).next() && !requestPasses(test)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it closes its stream, and looks as if only its last statement could write. */
  public boolean isSimple(Buffer requests) {
    sawWith = false;
    return closesStream(requests)
        && (allTexts(this::readsButForLastWith)
            || (pipeline.count(PipelineRequest.REQUESTS_FIELD_NUMBER) == 2
                && pipeline.next()
                && request.enter(pipeline).next(StreamRequest.EXECUTE_FIELD_NUMBER)));
  }

  private boolean readsButForLastWith(@Nullable WireReader text) {
    boolean followsWith = sawWith;
    sawWith = text != null && startsWithOneOf(text, WITH);
    return !followsWith && (sawWith || textReads(text, /* closes= */ true));
  }

  public boolean isLoneStatement(Buffer requests) {
    return pipeline.open(requests).next()
        && request.enter(pipeline).next(StreamRequest.EXECUTE_FIELD_NUMBER)
        && !pipeline.next();
  }

  /** Whether its one request executes a BEGIN, whose result shows nothing of the database. */
  public boolean isLoneBegin(Buffer requests) {
    return pipeline.open(requests).next()
        && request.enter(pipeline).next(StreamRequest.EXECUTE_FIELD_NUMBER)
        && request.enter(request).next(Execute.STMT_FIELD_NUMBER)
        && request.enter(request).next(Stmt.SQL_FIELD_NUMBER)
        && startsWithOneOf(request, BEGIN)
        && !pipeline.next();
  }

  /** Whether it does nothing but close its stream or, if it may, end a transaction. */
  public boolean onlyEnds(Buffer requests, boolean mayEndTransaction) {
    boolean ends = false;
    for (pipeline.open(requests); pipeline.next() && request.enter(pipeline).next(); ) {
      switch (request.field()) {
        case StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER, StreamRequest.CLOSE_SQL_FIELD_NUMBER -> {}
        case StreamRequest.CLOSE_FIELD_NUMBER -> ends = true;
        default -> {
          if (!mayEndTransaction || !endsTransaction()) {
            return false;
          }
          ends = true;
        }
      }
    }
    return ends && !pipeline.next();
  }

  /** A step with no statement's text of its own could be anything, so it does not count. */
  private boolean endsTransaction() {
    if (request.field() == StreamRequest.EXECUTE_FIELD_NUMBER) {
      return request.enter(request).next(Execute.STMT_FIELD_NUMBER) && isEnding(request);
    }
    if (request.field() != StreamRequest.BATCH_FIELD_NUMBER
        || !request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER)) {
      return false;
    }
    for (request.enter(request); request.next(); ) {
      if (!step.enter(request).next(Step.STMT_FIELD_NUMBER) || !isEnding(step)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isEnding(WireReader statement) {
    return statement.enter(statement).next(Stmt.SQL_FIELD_NUMBER)
        && startsWithOneOf(statement, ENDINGS);
  }

  private boolean requestPasses(TextTest test) {
    isStoring = request.field() == StreamRequest.STORE_SQL_FIELD_NUMBER;
    return switch (request.field()) {
      case StreamRequest.EXECUTE_FIELD_NUMBER ->
          !request.enter(request).next(Execute.STMT_FIELD_NUMBER)
              || test.passes(textIn(request, Stmt.SQL_FIELD_NUMBER));
      case StreamRequest.STORE_SQL_FIELD_NUMBER ->
          test.passes(textIn(request, StoreSql.SQL_FIELD_NUMBER));
      case StreamRequest.BATCH_FIELD_NUMBER ->
          !request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER) || stepsPass(test);
      case StreamRequest.SEQUENCE_FIELD_NUMBER -> false;
      default -> true;
    };
  }

  private boolean stepsPass(TextTest test) {
    for (request.enter(request); request.next(); ) {
      if (step.enter(request).next(Step.STMT_FIELD_NUMBER)
          && !test.passes(textIn(step, Stmt.SQL_FIELD_NUMBER))) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable WireReader textIn(WireReader at, int textField) {
    return at.enter(at).next(textField) ? at : null;
  }

  /** A statement with no text names one that a closing pipeline has usually just stored. */
  private boolean textReads(@Nullable WireReader at, boolean closes) {

    if (at == null) {
      return closes || isInReadOnlyTransaction;
    }
    if (startsWithOneOf(at, WITH)) {
      return !writesAfterWith(at);
    }
    if (startsWithOneOf(at, QUERIES)) {
      return true;
    }
    if (startsWithOneOf(at, PRAGMA)) {
      sawPragma = true;
      return at.until() - at.from() <= MAX_PRAGMA_BYTES && ReadingPragmas.include(at.string());
    }
    leavesTransaction = startsWithOneOf(at, BEGIN);
    isInReadOnlyTransaction = startsWithOneOf(at, BEGIN_READ_ONLY);
    return isInReadOnlyTransaction || (closes && startsWithOneOf(at, TRANSACTIONS));
  }

  /** The main statement's verb follows a closing bracket, as no such word does in a query. */
  private static boolean writesAfterWith(WireReader text) {
    byte[] sql = text.array();
    for (int at = text.from(); at < text.until(); ) {
      if (sql[at++] == ')') {
        at = firstWord(sql, at, text.until());
        for (String verb : WRITES) {
          int end = at + verb.length();
          if (hasAt(sql, at, text.until() - 1, verb) && !isInName(sql[end])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean isInName(byte character) {
    return character == '_' || Character.isLetterOrDigit(character);
  }

  /** Passes over white space and comments. */
  private static int firstWord(byte[] sql, int from, int until) {
    int at = from;
    while (at < until) {
      if (sql[at] <= ' ') {
        at++;
      } else if (hasAt(sql, at, until, "--")) {
        at = after(sql, at + 2, until, "\n");
      } else if (hasAt(sql, at, until, "/*")) {
        at = after(sql, at + 2, until, "*/");
      } else {
        break;
      }
    }
    return at;
  }

  private static int after(byte[] sql, int from, int until, String mark) {
    for (int at = from; at < until; at++) {
      if (hasAt(sql, at, until, mark)) {
        return at + mark.length();
      }
    }
    return until;
  }

  private static boolean hasAt(byte[] sql, int at, int until, String lowerCase) {
    int length = 0;
    int most = Math.min(lowerCase.length(), until - at);
    while (length < most
        && Ascii.toLowerCase((char) sql[at + length]) == lowerCase.charAt(length)) {
      length++;
    }
    return length == lowerCase.length();
  }

  private static boolean startsWithOneOf(WireReader text, String[] words) {
    byte[] sql = text.array();
    int start = firstWord(sql, text.from(), text.until());
    for (String word : words) {
      if (hasAt(sql, start, text.until(), word)) {
        return true;
      }
    }
    return false;
  }
}
