package dev.flotilla.sql.connection;

import com.google.common.base.Ascii;
import dev.flotilla.sql.sandbox.Needs;
import dev.flotilla.sql.sandbox.Traits;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.StatementShape;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.UncheckedRun;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Param;
import dev.flotilla.wire.hrana.StmtResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled statement, with what is known about it. */
public final class Prepared {
  /**
   * Running this long is too much to do twice, on the loop and then on a worker. It is well above
   * what a new JVM takes for a small write, or one overrun would keep that off the loop for good.
   */
  private static final long SLOW_NANOS = 250_000;

  private static final byte[] NONE = {};

  private final Statement statement;
  private final Traits traits;
  private final @Nullable PatternRanges patternRanges;
  private final boolean explain;
  private final boolean readOnly;
  private final boolean beginsReadOnly;
  private final boolean readsDataVersion;
  private final boolean countsTable;
  private final int parameterCount;
  private final UncheckedRun uncheckedRun;

  /** The {@code cols} fields of its result, as of the last compilation. */
  private byte[] columns = NONE;

  private int columnCount;
  private int columnsAsOf = -1;
  private byte[] text = NONE;
  private int cachedBytes;
  private boolean slow;
  private boolean keepsIndexesSound;
  private @Nullable StatementShape shape;
  private @Nullable Needs needs;

  Prepared(Statement statement, Traits traits, @Nullable PatternRanges patternRanges) {
    this.patternRanges = patternRanges;
    this.statement = statement;
    this.explain = statement.isExplain();
    this.readOnly = statement.isReadOnly();
    // An EXPLAIN does none of what it explains.
    this.traits = explain ? new Traits((_, _) -> false) : traits;
    this.beginsReadOnly = kind() == Kind.BEGIN && saysReadOnly(statement.sql());
    // FTS5 asks for it too, while a statement of any other kind compiles.
    this.readsDataVersion =
        this.traits.readsDataVersionTable()
            || (this.traits.hasDataVersionPragma()
                && SqlTokens.ofStatement(statement.sql()).isAt("PRAGMA"));
    boolean plainQuery = readOnly && kind() == Kind.PLAIN && !traits.usesVirtualTable();
    this.countsTable = plainQuery && this.traits.callsCount() && isBareCount(statement.sql());
    this.parameterCount = statement.parameterCount();
    this.uncheckedRun =
        new UncheckedRun(
            statement, traits.hasPragma() && SqlTokens.ofStatement(statement.sql()).isAt("PRAGMA"));
    refreshColumns();
  }

  /** libSQL's syntax, which SQLite takes for a transaction with a name. */
  private static boolean saysReadOnly(String begin) {
    if (!Ascii.toUpperCase(begin).contains("READONLY")) {
      return false;
    }
    SqlTokens tokens = new SqlTokens(begin);
    while (!tokens.isAt("") && !tokens.isAt("READONLY")) {
      tokens.next();
    }
    return tokens.isAt("READONLY");
  }

  private static boolean isBareCount(String select) {
    SqlTokens tokens = new SqlTokens(select);
    if (!tokens.skip("SELECT", "count", "(", "*", ")")) {
      return false;
    }
    if (tokens.skip("AS") || !tokens.isAt("FROM")) {
      tokens.next();
    }
    if (!tokens.skip("FROM")) {
      return false;
    }
    do {
      tokens.next();
    } while (tokens.skip("."));
    return tokens.isAt("") || tokens.isAt(";");
  }

  /** Whether its one value is a table's number of rows, which SQLite counts with no loop. */
  boolean countsTable() {
    return countsTable;
  }

  boolean beginsReadOnly() {
    return beginsReadOnly;
  }

  public Statement statement() {
    return statement;
  }

  StatementShape shape() {
    if (shape == null) {
      shape = StatementShape.of(statement.sql());
    }
    return shape;
  }

  public Traits traits() {
    return traits;
  }

  @Nullable PatternRanges patternRanges() {
    return patternRanges;
  }

  /** Null until a token for tables has asked to run it. */
  @Nullable Needs needs() {
    return needs;
  }

  void setNeeds(Needs found) {
    needs = found;
  }

  public Kind kind() {
    return traits.kind();
  }

  public boolean isExplain() {
    return explain;
  }

  /** Whether it needs a write lock, as BEGIN IMMEDIATE also does. */
  public boolean writes() {
    return !readOnly && !explain;
  }

  boolean definesTemporaryPattern() {
    return kind() == Kind.DEFINE
        && traits.writesOnlyTemporaryTables()
        && Ascii.toUpperCase(statement.sql()).contains("REGEXP");
  }

  boolean readsDataVersion() {
    return readsDataVersion;
  }

  /** The authorizer cannot tell {@code VACUUM INTO ''} from {@code VACUUM}. */
  boolean isVacuumInto() {
    if (explain || kind() != Kind.PLAIN || columnCount > 0) {
      return false;
    }
    SqlTokens tokens = SqlTokens.ofStatement(statement.sql());
    if (!tokens.skip("VACUUM")) {
      return false;
    }
    if (!tokens.isAt("INTO")) {
      tokens.next();
    }
    return tokens.isAt("INTO");
  }

  /**
   * Whether a brief turn should not even try it. A virtual table's code is not all watched, and a
   * check of the database takes the turn's refusal of a LIKE for damage.
   */
  boolean needsWorker() {
    return traits.usesVirtualTable()
        || traits.inspects()
        || kind() == Kind.DEFINE
        || kind() == Kind.DROP;
  }

  /** Whether it has lately overrun a brief turn. On a starved node, any statement may have. */
  boolean isSlow() {
    return slow;
  }

  void onGaveUp(long nanos) {
    slow = nanos > SLOW_NANOS;
  }

  void onFinished(long nanos) {
    if (slow && nanos <= SLOW_NANOS) {
      slow = false;
    }
  }

  UncheckedRun uncheckedRun() {
    return uncheckedRun;
  }

  /** Whether it has passed the {@link JsonIndexCheck}. */
  boolean keepsIndexesSound() {
    return keepsIndexesSound;
  }

  void setKeepsIndexesSound() {
    keepsIndexesSound = true;
  }

  int parameterCount() {
    return parameterCount;
  }

  /** Call it after the first step, in which SQLite may compile the statement again. */
  void refreshColumns() {
    int compilation = statement.recompilations();
    if (columnsAsOf != compilation) {
      List<Col> read = readColumns();
      columns = StmtResult.newBuilder().addAllCols(read).build().toByteArray();
      columnCount = read.size();
      columnsAsOf = compilation;
    }
  }

  byte[] columns() {
    return columns;
  }

  int columnCount() {
    return columnCount;
  }

  /** What the columns add to an answer's size. */
  int columnsCharge() {
    return columns.length + columnCount * AnswerWriter.VALUE_OVERHEAD_BYTES;
  }

  private List<Col> readColumns() {
    List<Col> read = new ArrayList<>();
    TextTally tally = new TextTally();
    for (int index = 0, count = statement.columnCount(); index < count; index++) {
      Col.Builder column = Col.newBuilder().setName(tally.add(statement.columnName(index)));
      String declaredType = statement.columnDeclaredType(index);
      if (declaredType != null) {
        column.setDecltype(tally.add(declaredType));
      }
      read.add(column.build());
    }
    return read;
  }

  DescribeResult describe() {
    DescribeResult.Builder result =
        DescribeResult.newBuilder()
            .addAllCols(readColumns())
            .setIsExplain(explain)
            .setIsReadonly(readOnly);
    for (int index = 1, count = statement.parameterCount(); index <= count; index++) {
      String name = statement.parameterName(index);
      result.addParams(name == null ? Param.newBuilder() : Param.newBuilder().setName(name));
    }
    return result.build();
  }

  /** What the statement cache counts for it; 0 if it is not in the cache. */
  int cachedBytes() {
    return cachedBytes;
  }

  byte[] text() {
    return text;
  }

  void markCached(byte[] sql, int bytes) {
    text = sql;
    cachedBytes = bytes;
  }

  /** Ends one use of the statement. */
  void release() {
    if (cachedBytes > 0) {
      statement.reset();
    } else {
      statement.close();
    }
  }
}
