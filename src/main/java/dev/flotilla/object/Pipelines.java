package dev.flotilla.object;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.Set;

/** What can be told of an encoded pipeline without running it. */
public final class Pipelines {
  private static final Set<String> QUERIES = Set.of("select", "with", "values");
  private static final Set<String> TRANSACTIONS = Set.of("begin", "commit", "end", "rollback");

  private Pipelines() {}

  public static boolean closesStream(Buffer requests) {
    WireReader last = new WireReader();
    for (WireReader pipeline = new WireReader().open(requests); pipeline.next(); ) {
      last.enter(pipeline);
    }
    return last.next(StreamRequest.CLOSE_FIELD_NUMBER);
  }

  /**
   * A guess, from each statement's first word, that the pipeline only reads and leaves no
   * transaction open. A wrong one costs a second run, and never an answer.
   */
  static boolean looksLikeRead(Buffer requests) {
    boolean closes = closesStream(requests);
    WireReader request = new WireReader();
    for (WireReader pipeline = new WireReader().open(requests); pipeline.next(); ) {
      if (request.enter(pipeline).next() && !reads(request, closes)) {
        return false;
      }
    }
    return true;
  }

  private static boolean reads(WireReader request, boolean closes) {
    return switch (request.field()) {
      case StreamRequest.EXECUTE_FIELD_NUMBER ->
          !request.enter(request).next(Execute.STMT_FIELD_NUMBER)
              || textReads(request, Stmt.SQL_FIELD_NUMBER, closes);
      case StreamRequest.STORE_SQL_FIELD_NUMBER ->
          textReads(request, StoreSql.SQL_FIELD_NUMBER, closes);
      case StreamRequest.BATCH_FIELD_NUMBER ->
          !request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER)
              || stepsRead(request.enter(request), closes);
      case StreamRequest.SEQUENCE_FIELD_NUMBER -> false;
      default -> true;
    };
  }

  private static boolean stepsRead(WireReader steps, boolean closes) {
    WireReader step = new WireReader();
    while (steps.next()) {
      if (step.enter(steps).next(Step.STMT_FIELD_NUMBER)
          && !textReads(step, Stmt.SQL_FIELD_NUMBER, closes)) {
        return false;
      }
    }
    return true;
  }

  /** A statement with no text names one that a closing pipeline has usually just stored. */
  private static boolean textReads(WireReader at, int textField, boolean closes) {
    if (!at.enter(at).next(textField)) {
      return closes;
    }
    String word = firstWord(at.array(), at.from(), at.until());
    return QUERIES.contains(word) || (closes && TRANSACTIONS.contains(word));
  }

  private static String firstWord(byte[] sql, int from, int until) {
    int start = from;
    while (start < until && Character.isWhitespace(sql[start])) {
      start++;
    }
    int end = start;
    while (end < until && Character.isLetter(sql[end])) {
      end++;
    }
    return Ascii.toLowerCase(new String(sql, start, end - start, ISO_8859_1));
  }
}
