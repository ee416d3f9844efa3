package dev.flotilla.session;

import dev.flotilla.session.Traits.Kind;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Param;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A compiled statement, with what is known about it. */
final class Prepared {
  private static final Pattern COMMENT = Pattern.compile("--.*|(?s)/\\*.*?(\\*/|$)");

  /** libSQL's syntax, which SQLite takes for a transaction with a name. */
  private static final Pattern READONLY = Pattern.compile("(?i)\\bTRANSACTION\\s+READONLY\\b");

  private final Statement statement;
  private final Traits traits;
  private final boolean explain;
  private final boolean readOnly;
  private final boolean beginsReadOnly;
  private List<Col> columns = List.of();
  private int columnsAsOf = -1;
  private int cachedBytes;

  Prepared(Statement statement, Traits traits) {
    this.statement = statement;
    this.explain = statement.isExplain();
    this.readOnly = statement.isReadOnly();
    // An EXPLAIN does none of what it explains.
    this.traits = explain ? new Traits() : traits;
    this.beginsReadOnly =
        kind() == Kind.BEGIN
            && READONLY.matcher(COMMENT.matcher(statement.sql()).replaceAll(" ")).find();
  }

  boolean beginsReadOnly() {
    return beginsReadOnly;
  }

  Statement statement() {
    return statement;
  }

  Traits traits() {
    return traits;
  }

  Kind kind() {
    return traits.kind();
  }

  boolean isExplain() {
    return explain;
  }

  /** Whether it needs a write lock, as BEGIN IMMEDIATE also does. */
  boolean writes() {
    return !readOnly && !explain;
  }

  /** The columns as of the last compilation, which a step may repeat. */
  List<Col> columns() {
    int compilation = statement.recompilations();
    if (columnsAsOf != compilation) {
      columns = readColumns();
      columnsAsOf = compilation;
    }
    return columns;
  }

  private List<Col> readColumns() {
    List<Col> read = new ArrayList<>();
    for (int index = 0, count = statement.columnCount(); index < count; index++) {
      Col.Builder column = Col.newBuilder().setName(statement.columnName(index));
      String declaredType = statement.columnDeclaredType(index);
      if (declaredType != null) {
        column.setDecltype(declaredType);
      }
      read.add(column.build());
    }
    return read;
  }

  DescribeResult describe() {
    DescribeResult.Builder result =
        DescribeResult.newBuilder()
            .addAllCols(columns())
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

  void markCached(int bytes) {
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
