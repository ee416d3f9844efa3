package dev.flotilla.sql.pipeline;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.wire.hrana.CloseSql;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells from its statements whether a pipeline turns foreign keys off and leaves them so. {@link
 * KeysRule} says what follows from that.
 */
public final class KeysLeftOff {
  /** The words that explain a refusal, but for when the stream has closed. */
  public static final String CONSEQUENCE =
      "so later statements would run with the keys on. Removing the PRAGMA is no remedy, since"
          + " they could then delete child rows. Instead, "
          + ForeignKeysPragma.REMEDY;

  /** If this finds none before a dump runs, the dump may close its stream. */
  public static final String ANY_TABLE =
      "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'"
          + " LIMIT 1";

  private static final byte[] NAME = ForeignKeysPragma.NAME.getBytes(US_ASCII);

  /** The name's underscore is its rarest character, and has no other case. */
  private static final int UNDERSCORE_AT = ForeignKeysPragma.NAME.indexOf('_');

  private final Map<Integer, String> storedSql;
  private boolean inTransaction;
  private boolean areOff;
  private boolean areWantedOff;
  private boolean wereAskedOff;
  private boolean endsWithCommit;

  private KeysLeftOff(Map<Integer, String> storedSql, boolean inTransaction) {
    this.storedSql = new HashMap<>(storedSql);
    this.inTransaction = inTransaction;
  }

  /** A quick look that allocates nothing. If it is false, no SQL in the bytes has the PRAGMA. */
  public static boolean mayBeIn(Buffer requests) {
    byte[] bytes = requests.array();
    for (int at = 0, last = requests.size() - NAME.length; at <= last; at++) {
      if (bytes[at + UNDERSCORE_AT] == '_' && hasNameAt(bytes, at)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasNameAt(byte[] bytes, int start) {
    int at = 0;
    while (at < NAME.length && Ascii.toLowerCase((char) bytes[start + at]) == NAME[at]) {
      at++;
    }
    return at == NAME.length;
  }

  /**
   * Reads the statements as if each of them ran.
   *
   * @param requests an encoded {@code PipelineRequest}
   * @param storedSql what the stream has stored before the first of them
   */
  public static KeysLeftOff by(
      Buffer requests, Map<Integer, String> storedSql, boolean inTransaction) {
    KeysLeftOff reader = new KeysLeftOff(storedSql, inTransaction);
    WireReader request = new WireReader();
    for (WireReader all = new WireReader().open(requests); all.next(); ) {
      if (request.enter(all).next()) {
        int type = request.field();
        if (type == StreamRequest.CLOSE_FIELD_NUMBER) {
          break;
        }
        reader.read(type, request.enter(request));
      }
    }
    return reader;
  }

  boolean wereAskedOff() {
    return wereAskedOff;
  }

  boolean areOff() {
    return areOff;
  }

  /** The same, unless it has last asked for them in a transaction, where SQLite ignores that. */
  public boolean areWantedOff() {
    return areWantedOff;
  }

  /** That is how a dump ends, whose {@code PRAGMA} was meant for its one transaction. */
  public boolean endsWithCommit() {
    return endsWithCommit;
  }

  private void read(int type, WireReader request) {
    switch (type) {
      case StreamRequest.EXECUTE_FIELD_NUMBER ->
          readStatementIn(request, Execute.STMT_FIELD_NUMBER);
      case StreamRequest.BATCH_FIELD_NUMBER -> {
        if (request.next(RunBatch.BATCH_FIELD_NUMBER)) {
          WireReader step = new WireReader();
          for (request.enter(request); request.next(StepList.STEPS_FIELD_NUMBER); ) {
            readStatementIn(step.enter(request), Step.STMT_FIELD_NUMBER);
          }
        }
      }
      case StreamRequest.SEQUENCE_FIELD_NUMBER -> {
        SqlTokens script = tokensOf(request);
        do {
          readStatement(script);
        } while (script.skipStatement());
      }
      case StreamRequest.STORE_SQL_FIELD_NUMBER -> {
        int id = (int) request.number(StoreSql.SQL_ID_FIELD_NUMBER);
        boolean hasText = request.rewind().next(StoreSql.SQL_FIELD_NUMBER);
        storedSql.putIfAbsent(id, hasText ? request.string() : "");
      }
      case StreamRequest.CLOSE_SQL_FIELD_NUMBER ->
          storedSql.remove((int) request.number(CloseSql.SQL_ID_FIELD_NUMBER));
      default -> {}
    }
  }

  private void readStatementIn(WireReader parent, int field) {
    if (parent.next(field)) {
      readStatement(tokensOf(parent.enter(parent)));
    }
  }

  /** Of a {@code Stmt}, or of a {@code SqlText}, which is its first fields. */
  private SqlTokens tokensOf(WireReader text) {
    return SqlTokens.ofStatement(
        text.next(Stmt.SQL_FIELD_NUMBER)
            ? text.string()
            : storedSql.getOrDefault((int) text.rewind().number(Stmt.SQL_ID_FIELD_NUMBER), ""));
  }

  private void readStatement(SqlTokens tokens) {
    if (tokens.isAt("ROLLBACK")) {
      // A batch has one after its COMMIT, to run if that fails.
      inTransaction = false;
      return;
    }
    endsWithCommit = tokens.isAtAny("COMMIT", "END");
    if (endsWithCommit || tokens.isAt("RELEASE")) {
      inTransaction = false;
    } else if (tokens.isAt("BEGIN")) {
      inTransaction = true;
    } else {
      ForeignKeysPragma.turnsOn(tokens).ifPresent(this::onPragma);
    }
  }

  /** In a transaction, SQLite turns nothing off. {@link IgnoredKeysPragma} sees to that. */
  private void onPragma(boolean turnsOn) {
    if (!inTransaction) {
      areOff = !turnsOn;
    }
    areWantedOff = areOff && !turnsOn;
    wereAskedOff |= !turnsOn;
  }
}
