package dev.flotilla.sql.resource;

import com.google.common.base.Ascii;
import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.wire.hrana.SqlError;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a request or a statement failed, as the client will see it. */
public final class SqlFailure extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(SqlFailure.class);
  private static final int MAX_MESSAGE_CHARS = 4096;

  /** The codes that we give ourselves. Those that libSQL's server also has mean the same there. */
  public enum Code {
    ARGS_INVALID,
    BLOCKED,
    DRY_RUN,
    PROTOCOL_ERROR,
    QUOTA_EXCEEDED,
    RESPONSE_TOO_LARGE,
    SQL_MANY_STATEMENTS,
    SQL_NO_STATEMENT,
    SQL_STORE_TOO_LARGE,
    SQL_STORE_TOO_MANY,
    SQLITE_AUTH,
    SQLITE_BUSY,
    SQLITE_BUSY_SNAPSHOT,
    SQLITE_CONSTRAINT,
    SQLITE_ERROR,
    SQLITE_FULL,
    SQLITE_INTERRUPT,
    SQLITE_IOERR,
    SQLITE_NOMEM,
    SQLITE_READONLY,
    SQLITE_SCHEMA,
    SQLITE_TOOBIG,
    STREAM_EXPIRED,
    TRANSACTION_LOST;

    public SqlFailure because(String message) {
      return new SqlFailure(name(), message);
    }
  }

  private final String code;
  private final String reason;

  private SqlFailure(String code, String reason) {
    super(null, null, false, false);
    this.code = code;
    this.reason = Ascii.truncate(reason, MAX_MESSAGE_CHARS, "…");
  }

  /** SQLite's error, or the refusal of ours that caused it. {@link NeedsWorker} is thrown on. */
  public static SqlFailure of(SqliteException error, Limits limits) {
    return switch (error.getCause()) {
      case SqlFailure refusal -> refusal;
      case NeedsWorker givingUp -> throw givingUp;
      case SqliteException cause -> of(cause, limits);
      case Failure _ -> new SqlFailure(ResultCode.name(error.code()), error.getMessage());
      case null -> new SqlFailure(ResultCode.name(error.code()), explain(error, limits));
      default -> {
        LOG.error("A statement failed through no fault of its own", error.getCause());
        yield new SqlFailure(ResultCode.name(error.code()), error.getMessage());
      }
    };
  }

  /** SQLite's message, with the limit added where SQLite does not give it. */
  private static String explain(SqliteException error, Limits limits) {
    String message = error.getMessage();
    if (error.code() == ResultCode.TOOBIG && !message.contains(" bytes")) {
      return message + ": the limit for one value or row is " + size(limits.valueBytes());
    }
    if (message.startsWith("too many SQL variables")) {
      return message + ": the limit is " + limits.parameters() + " parameters";
    }
    if (message.startsWith("too many columns")) {
      return message + ": the limit is " + limits.columns() + " columns";
    }
    if (message.endsWith("_content may not be modified")) {
      return message
          + ": by its name, SQLite takes it for a part of a full-text table; if it is that table's"
          + " content=, make the full-text table again under another name";
    }
    return message;
  }

  public static RuntimeException unreadable(RuntimeException cause) {
    if (cause instanceof NeedsWorker
        || cause instanceof OlderSqliteException
        || cause instanceof SqlFailure) {
      return cause;
    }
    if (!(cause instanceof Failure)) {
      LOG.error("A page could not be read", cause);
    }
    return Code.SQLITE_IOERR.because("disk I/O error");
  }

  public static String size(long bytes) {
    return bytes % (1 << 20) == 0 ? (bytes >> 20) + " MiB" : bytes + " bytes";
  }

  public boolean isAboutRights() {
    return code.equals(Code.SQLITE_AUTH.name());
  }

  public boolean isSyntaxError() {
    return reason.startsWith("near ") && reason.endsWith(": syntax error");
  }

  /** Whether a parent's key has no unique index, as while drizzle-kit has dropped them all. */
  public boolean isKeyMismatch() {
    return reason.startsWith("foreign key mismatch");
  }

  /** Whether a definition or a row is the cause, and no limit. */
  public boolean isAboutData() {
    return code.equals(Code.SQLITE_ERROR.name()) || code.equals(Code.SQLITE_CONSTRAINT.name());
  }

  /** Whether a row breaks a constraint, or is too large. */
  public boolean isAboutValues() {
    return code.equals(Code.SQLITE_CONSTRAINT.name()) || code.equals(Code.SQLITE_TOOBIG.name());
  }

  public boolean isAboutConstraintOrLock() {
    return code.equals(Code.SQLITE_CONSTRAINT.name()) || code.startsWith(Code.SQLITE_BUSY.name());
  }

  public boolean isCorruption() {
    return code.equals(ResultCode.name(ResultCode.CORRUPT));
  }

  /** Whether the same work may well succeed in another request. */
  public boolean mayPass() {
    return Stream.of(Code.SQLITE_INTERRUPT, Code.SQLITE_BUSY, Code.SQLITE_IOERR)
        .anyMatch(passing -> passing.name().equals(code));
  }

  public SqlFailure replacing(String words, String others) {
    return new SqlFailure(code, reason.replace(words, others));
  }

  public SqlFailure during(String work) {
    return new SqlFailure(code, reason + ", while " + work);
  }

  @Override
  public String getMessage() {
    return reason;
  }

  public SqlError toError() {
    return SqlError.newBuilder().setCode(code).setMessage(reason).build();
  }
}
