package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.PROTOCOL_ERROR;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.resource.StoredSql;
import dev.flotilla.sqlite.Script;
import dev.flotilla.wire.hrana.Stmt;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A view of one {@code Stmt} of a request, or of a {@code SqlText}, which is its first fields. */
public final class StatementRequest {
  private static final byte[] NONE = {};

  private final StoredSql storedSql;
  private final WireReader fields = new WireReader();
  private final Arguments arguments = new Arguments();
  private final CRC32C checksum = new CRC32C();

  private byte[] sql = NONE;
  private int from;
  private int until;
  private int argumentCount;
  private boolean hasNamedArguments;
  private boolean wantRows;

  public StatementRequest(StoredSql storedSql) {
    this.storedSql = storedSql;
  }

  /** Turns to the statement in a field of {@code parent}. */
  public void read(WireReader parent, int field) {
    if (parent.next(field)) {
      fields.enter(parent);
    } else {
      fields.close();
    }
    read(fields);
  }

  public void read(WireReader message) {
    boolean hasSql = false;
    boolean hasId = false;
    int id = 0;
    argumentCount = 0;
    hasNamedArguments = false;
    wantRows = true;
    while (message.next()) {
      switch (message.field()) {
        case Stmt.SQL_FIELD_NUMBER -> {
          hasSql = true;
          setText(message.array(), message.from(), message.until());
        }
        case Stmt.SQL_ID_FIELD_NUMBER -> {
          hasId = true;
          id = (int) message.number();
        }
        case Stmt.ARGS_FIELD_NUMBER -> argumentCount++;
        case Stmt.NAMED_ARGS_FIELD_NUMBER -> hasNamedArguments = true;
        case Stmt.WANT_ROWS_FIELD_NUMBER -> wantRows = message.number() != 0;
        default -> {}
      }
    }
    if (hasSql == hasId) {
      throw PROTOCOL_ERROR.because("exactly one of sql and sql_id must be given");
    }
    if (hasId) {
      byte[] stored = storedSql.get(id).getBytes(UTF_8);
      setText(stored, 0, stored.length);
    }
  }

  private void setText(byte[] bytes, int start, int end) {
    sql = bytes;
    from = start;
    until = end;
  }

  public int textBytes() {
    return until - from;
  }

  int textHash() {
    checksum.reset();
    checksum.update(sql, from, until - from);
    return (int) checksum.getValue();
  }

  boolean hasText(byte[] text) {
    return Arrays.equals(sql, from, until, text, 0, text.length);
  }

  byte[] copyText() {
    return Arrays.copyOfRange(sql, from, until);
  }

  public Script script() {
    for (int at = from; at < until; at++) {
      if (sql[at] == 0) {
        throw SQLITE_ERROR.because("the SQL text holds a NUL character; pass it in an argument");
      }
    }
    return Script.of(sql, from, until);
  }

  boolean wantsRows() {
    return wantRows;
  }

  void bind(Prepared prepared) {
    arguments.bind(prepared, fields, argumentCount, hasNamedArguments);
  }

  public void close() {
    sql = NONE;
    fields.close();
    arguments.close();
  }
}
