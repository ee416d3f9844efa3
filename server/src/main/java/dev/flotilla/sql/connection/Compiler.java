package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_TOOBIG;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQL_MANY_STATEMENTS;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQL_NO_STATEMENT;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Guard;
import dev.flotilla.sql.sandbox.Planning;
import dev.flotilla.sql.sandbox.Traits;
import dev.flotilla.sql.schema.ForeignSyntax;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sql.schema.VectorIndex;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns a tenant's text into statements. SQLite applies many PRAGMAs as it compiles them, so those
 * compile as nothing until it is certain that they are to run.
 */
final class Compiler {
  /** SQLite does not call back all through a compilation, and some of it is quadratic. */
  static final int MAX_BRIEF_BYTES = 4 << 10;

  private final Connection connection;
  private final Sandbox sandbox;
  private final StatementCache cache;
  private final Freshness freshness;
  private final Limits limits;
  private final Planning planning;
  private final UnreportedReads unreportedReads;
  private boolean statementsLast = true;

  Compiler(
      Connection connection,
      Sandbox sandbox,
      StatementCache cache,
      Freshness freshness,
      Limits limits) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.cache = cache;
    this.freshness = freshness;
    this.limits = limits;
    this.planning = new Planning(connection);
    this.unreportedReads = new UnreportedReads(sandbox.guard(), freshness);
  }

  /** Says whether the statements that enter the cache are likely to outlast this stream. */
  void setStatementsLast(boolean last) {
    statementsLast = last;
  }

  /** The one statement of a text that is not in the cache, to be run. */
  Prepared single(StatementRequest request, int hash) {
    boolean keep = cache.wants(hash);
    Prepared prepared = inspect(request, keep);
    if (prepared.traits().hasDeferredSetting()) {
      prepared.release();
      try (Script script = request.script()) {
        return requireNonNull(next(script, /* applySettings= */ true));
      }
    }
    if (keep && prepared.traits().areLasting() && !prepared.isExplain()) {
      cache.offer(request, hash, prepared);
    }
    return prepared;
  }

  /** The one statement of a text, compiled afresh and with no effect. */
  Prepared inspect(StatementRequest request) {
    return inspect(request, /* keep= */ false);
  }

  private Prepared inspect(StatementRequest request, boolean keep) {
    if (request.textBytes() > MAX_BRIEF_BYTES) {
      sandbox.beforeLongWork();
    }
    try (Script script = request.script()) {
      Prepared prepared = next(script, /* applySettings= */ false, keep);
      if (prepared == null) {
        throw SQL_NO_STATEMENT.because("SQL string does not contain any statement");
      }
      try {
        if (hasStatement(script)) {
          throw SQL_MANY_STATEMENTS.because("SQL string contains more than one statement");
        }
        return prepared;
      } catch (RuntimeException e) {
        prepared.release();
        throw e;
      }
    }
  }

  /** A statement of our own. */
  Prepared own(String sql) {
    try (Script script = Script.of(sql)) {
      return requireNonNull(compile(script, /* applySettings= */ false, /* keep= */ false));
    }
  }

  private boolean hasStatement(Script script) {
    try {
      Prepared extra = compile(script, /* applySettings= */ false, /* keep= */ false);
      if (extra != null) {
        extra.release();
      }
      return extra != null;
    } catch (SqliteException e) {
      // Only a refusal to compile it shows that there is one.
      if (e.getCause() instanceof NeedsWorker || e.code() == ResultCode.INTERRUPT) {
        throw e;
      }
      freshness.onCutShort();
      return true;
    } catch (SqlFailure _) {
      return true;
    }
  }

  /** The script's next statement, or null at its end. */
  @Nullable Prepared next(Script script, boolean applySettings) {
    return next(script, applySettings, /* keep= */ false);
  }

  private @Nullable Prepared next(Script script, boolean applySettings, boolean keep) {
    Prepared prepared = compile(script, applySettings, keep);
    if (prepared != null
        && prepared.traits().checksIntegrity()
        && freshness.mayHaveVirtualTables()) {
      // FTS5 checks its index against the structure that it last read, which may be out of date.
      prepared.release();
      sandbox.beforeLongWork();
      freshness.reconnectVirtualTables();
      script.stepBack();
      prepared = compile(script, applySettings, keep);
    }
    if (prepared != null && prepared.traits().mayIncludeRtreeSetup()) {
      prepared.release();
      script.stepBack();
      prepared = compile(script, applySettings, keep);
    }
    if (prepared == null) {
      return null;
    }
    if (prepared.isVacuumInto()) {
      prepared.release();
      throw Guard.refuseOtherFiles();
    }
    String substitute = substituteFor(prepared);
    if (substitute == null) {
      return prepared;
    }
    prepared.release();
    return own(substitute);
  }

  /** The SQL to run in place of a statement, if any. A statement that is refused is released. */
  private @Nullable String substituteFor(Prepared prepared) {
    if (prepared.kind() != Traits.Kind.DEFINE || !prepared.traits().callsVectorMarker()) {
      return prepared.traits().substitute();
    }
    try {
      return VectorIndex.of(connection, prepared.statement().sql())
          .map(VectorIndex::checkedDefinition)
          .orElse(null);
    } catch (RuntimeException e) {
      prepared.release();
      throw e;
    }
  }

  private @Nullable Prepared compile(Script script, boolean applySettings, boolean keep) {
    if (script.isFinished()) {
      return null;
    }
    try {
      return compileAsItIs(script, applySettings, keep);
    } catch (SqliteException e) {
      String sql = ForeignSyntax.mayExplain(e) ? nextText(script) : "";
      try (Script translated =
          Script.of(ForeignSyntax.translate(connection, sql).orElseThrow(() -> e))) {
        Prepared prepared = compileAsItIs(translated, applySettings, keep);
        script.skip(Utf8.encodedLength(sql));
        return prepared;
      }
    }
  }

  /** The text of a script's next statement. It is empty if that is too long, or is not UTF-8. */
  private String nextText(Script script) {
    for (int bytes = MAX_BRIEF_BYTES; bytes / 2 <= limits.statementBytes(); bytes *= 2) {
      Optional<String> found =
          SqlTokens.firstStatement(script.peek(bytes), bytes >= script.bytesLeft());
      if (found.isPresent()) {
        return found.filter(script::continuesWith).orElse("");
      }
    }
    return "";
  }

  private @Nullable Prepared compileAsItIs(Script script, boolean applySettings, boolean keep) {
    return connection.<@Nullable Prepared>withIndexedPatterns(
        () -> prepare(script, applySettings, keep));
  }

  private @Nullable Prepared prepare(Script script, boolean applySettings, boolean keep) {
    Schema schema = freshness.schema();
    planning.beforeCompiling(freshness.isAheadOfSchema() ? Schema.UNKNOWN : schema);
    // A token for tables is judged only afterward, and may change no setting.
    boolean applies = applySettings && sandbox.terms().tableRules() == null;
    Traits traits = sandbox.guard().beginCompiling(applies, schema);
    if (freshness.isAheadOfMainSchema() || schema.equals(Schema.UNKNOWN)) {
      traits.onUnknownSchema();
    }
    try {
      Statement statement = connection.prepareNext(script, keep && statementsLast);
      if (statement == null) {
        return null;
      }
      try {
        unreportedReads.addTo(traits, statement);
        planning.afterCompiling(statement, traits, schema);
        return new Prepared(statement, traits, patternRanges(statement, traits));
      } catch (RuntimeException e) {
        statement.close();
        throw e;
      }
    } catch (SqliteException e) {
      if (e.code() == ResultCode.TOOBIG) {
        throw SQLITE_TOOBIG.because(
            "statement too long: the limit for one statement is "
                + SqlFailure.size(limits.statementBytes()));
      }
      throw e;
    } finally {
      sandbox.guard().endCompiling();
    }
  }

  /** Null if no index can serve a pattern of the statement. */
  private @Nullable PatternRanges patternRanges(Statement statement, Traits traits) {
    // A connection that is spent may have indexes of its own, or a LIKE that heeds case.
    boolean isUnknown = sandbox.guard().isSpent() || freshness.isAheadOfSchema();
    return traits.mayIndexPattern(isUnknown ? Schema.UNKNOWN : freshness.schema())
        ? new PatternRanges(connection, statement, range -> cache.blobSearch(connection, range))
        : null;
  }
}
