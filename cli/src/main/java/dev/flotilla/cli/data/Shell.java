package dev.flotilla.cli.data;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import dev.flotilla.runtime.SqlSplitter;
import dev.flotilla.sql.text.ForeignKeysPragma;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs SQL and dot commands on one stream of a database, and prints what they give. */
public final class Shell implements AutoCloseable {
  static final List<String> COMMANDS =
      List.of(".help", ".tables", ".indexes", ".schema", ".mode", ".timer", ".reconnect", ".quit");

  private static final String HELP =
      """
      End each SQL statement with a semicolon. Ctrl-C clears the line, and Ctrl-R searches history.

        .tables            List the tables and views
        .indexes [TABLE]   List the indexes
        .schema [TABLE]    Show the CREATE statements
        .mode table|json   Choose how rows are printed
        .timer on|off      Show how long each statement takes
        .reconnect         Roll back, and start a fresh connection
        .quit              Leave, as Ctrl-D does\
      """;

  private static final String OWN_OBJECTS =
      " FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'"
          + " AND (?1 IS NULL OR tbl_name = ?1 COLLATE NOCASE)";

  /** Inside a transaction, these come as a statement's error. */
  private static final List<String> UNKNOWN_OUTCOMES = List.of("OUTCOME_UNKNOWN", "INTERNAL");

  /** A statement or a command has failed. The shell can go on. */
  static final class FailedException extends Exception {
    FailedException(String message) {
      super(message);
    }
  }

  /** Gives the same database with a token that has foreign keys off. */
  interface Minter {
    DatabaseClient withKeysOff() throws IOException;
  }

  private final DatabaseClient database;
  private final Minter minter;
  private final SqlSplitter splitter = new SqlSplitter();
  private @Nullable String baton;
  private @Nullable DatabaseClient withKeysOff;
  private boolean inTransaction;

  /** It outlasts a lost connection, since the next statements may have been typed already. */
  private boolean hasKeysOff;

  private boolean json;
  private boolean timer;

  Shell(DatabaseClient database, Minter minter, boolean json) {
    this.minter = minter;
    this.database = database;
    this.json = json;
  }

  static boolean isCommand(String line) {
    return line.stripLeading().startsWith(".");
  }

  /** Runs what {@code line} completes, up to the first failure. False means: leave. */
  boolean feed(String line) throws FailedException {
    if (isCommand(line) && !splitter.isMidStatement()) {
      Splitter words = Splitter.on(CharMatcher.whitespace().or(CharMatcher.is(';')));
      return command(words.omitEmptyStrings().splitToList(line));
    }
    for (String statement : splitter.feed(line)) {
      run(Sql.of(statement), this::print);
    }
    return true;
  }

  /** Runs a last statement that has no semicolon. */
  void finish() throws FailedException {
    for (String statement : splitter.finish()) {
      run(Sql.of(statement), this::print);
    }
  }

  /** Fails if a transaction is open, which a script that was cut short leaves behind. */
  void checkCommitted() throws FailedException {
    if (inTransaction) {
      close();
      throw new FailedException(
          "the script ends without a COMMIT, so its last transaction was rolled back");
    }
  }

  /** Ends the stream, which rolls back an open transaction. The next statement starts another. */
  @Override
  public void close() {
    inTransaction = false;
    if (baton != null) {
      database.stream(baton, List.of(), /* close= */ true).join();
      baton = null;
    }
  }

  private boolean command(List<String> words) throws FailedException {
    String argument = words.size() > 1 ? words.get(1) : null;
    switch (words.getFirst()) {
      case ".quit", ".exit" -> {
        return false;
      }
      case ".help" -> System.out.println(HELP);
      case ".tables" -> list("name", "type IN ('table', 'view') ORDER BY name", argument);
      case ".indexes" -> list("name", "type = 'index' ORDER BY name", argument);
      case ".schema" -> list("sql || ';'", "sql IS NOT NULL ORDER BY rowid", argument);
      case ".mode" -> json = choose(words, "json", "table");
      case ".timer" -> timer = choose(words, "on", "off");
      case ".reconnect" -> {
        close();
        hasKeysOff = false;
      }
      default ->
          throw new FailedException("there is no command " + words.getFirst() + "; try .help");
    }
    return true;
  }

  private static boolean choose(List<String> words, String yes, String no) throws FailedException {
    if (words.size() != 2 || !List.of(yes, no).contains(words.get(1))) {
      throw new FailedException(words.getFirst() + " takes " + yes + " or " + no);
    }
    return words.get(1).equals(yes);
  }

  private void list(String column, String filter, @Nullable String table) throws FailedException {
    run(
        Sql.of("SELECT " + column + OWN_OBJECTS + " AND " + filter, table),
        result ->
            result.rows().stream()
                .flatMap(row -> text(row.getFirst()).lines())
                .forEach(line -> System.out.println(Table.printable(line.replace("\t", "  ")))));
  }

  private void run(Sql sql, Consumer<Result.Rows> printer) throws FailedException {
    boolean wantsKeysOff =
        inTransaction
            ? hasKeysOff
            : ForeignKeysPragma.turnsOn(sql.text()).map(on -> !on).orElse(hasKeysOff);
    DatabaseClient client = wantsKeysOff ? withKeysOff() : database;
    Stopwatch stopwatch = Stopwatch.createStarted();
    Reply<DatabaseClient.Step> reply = client.step(baton, sql).join();
    stopwatch.stop();
    if (!reply.ok()) {
      String lost = baton == null ? "" : "\nThe connection is lost, with any open transaction.";
      close();
      throw new FailedException(Wording.explain(reply) + lost);
    }
    Answer answer = reply.value().answer();
    baton = answer.baton();
    inTransaction = !reply.value().isAutocommit();
    if (answer.results().getFirst() instanceof Result.Failed(String code, String message)) {
      String unknown = UNKNOWN_OUTCOMES.contains(code) ? Wording.OUTCOME_UNKNOWN : "";
      throw new FailedException(Table.printable(message) + " (" + code + ")" + unknown);
    }
    hasKeysOff = wantsKeysOff;
    printer.accept(answer.rows(0));
    if (timer) {
      System.err.println("Took " + stopwatch);
    }
  }

  /** Over HTTP, only such a token may leave the keys off. The stream goes on under either. */
  private DatabaseClient withKeysOff() throws FailedException {
    try {
      if (withKeysOff == null) {
        withKeysOff = minter.withKeysOff();
      }
      return withKeysOff;
    } catch (IOException | Reply.FailedException e) {
      throw new FailedException(
          "foreign keys are still on, since no token was minted for that: " + e.getMessage());
    }
  }

  private void print(Result.Rows result) {
    if (json) {
      System.out.println(toJson(result));
    } else if (!result.columns().isEmpty()) {
      Table table = new Table().addRow(result.columns());
      result.rows().forEach(row -> table.addRow(row.stream().map(Shell::text).toList()));
      System.out.println(table.withRule());
    }
  }

  private static ObjectNode toJson(Result.Rows result) {
    ObjectNode json = ManagementClient.object();
    result.columns().forEach(json.putArray("columns")::add);
    ArrayNode rows = json.putArray("rows");
    result.rows().forEach(rows::addPOJO);
    return json.put("affected_rows", result.affectedRows());
  }

  public static String text(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case byte[] blob -> "x'" + HexFormat.of().formatHex(blob) + "'";
      default -> value.toString();
    };
  }
}
