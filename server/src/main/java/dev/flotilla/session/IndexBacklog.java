package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes that an {@link IndexUpgrade} could not bring up to date in one transaction, in a
 * database that must stay open. A view lists them, so the list goes wherever the database goes.
 * Each later request spends up to half of its time on them, with a commit for each, and never fails
 * or waits for their sake.
 */
final class IndexBacklog {
  static final String VIEW = "flotilla: indexes to rebuild";

  /** The name may be taken by the app, so this is what tells a list from the app's views. */
  private static final String BODY = " (\"flotilla: index\") AS VALUES ";

  private static final Pattern LIST =
      Pattern.compile("(?i)CREATE VIEW (\"" + VIEW + "( \\d+)?\")" + Pattern.quote(BODY));
  private static final Logger LOG = LoggerFactory.getLogger(IndexBacklog.class);

  private final Runner runner;
  private final Terms terms;
  private final OwnStatements sql;
  private final ComputedIndexes computed;
  private final FullTextIndexes fullText;

  /** One that no request could rebuild. */
  private @Nullable String hopeless;

  IndexBacklog(Runner runner, Terms terms) {
    this.runner = runner;
    this.terms = terms;
    this.sql = new OwnStatements(runner, terms);
    this.computed = new ComputedIndexes(sql.upkeep(), /* maySetAside= */ true);
    this.fullText = new FullTextIndexes(sql.upkeep());
  }

  static boolean isList(String definition) {
    return LIST.matcher(definition).lookingAt();
  }

  /** In the open transaction. */
  void noteDownAll() {
    noteDown(
        Stream.concat(
                computed.names().stream(),
                fullText.tables().stream().map(FullTextIndexes.Table::name))
            .toList());
  }

  /** Not on a stream with a transaction, or with settings that may change what SQL computes. */
  void work() {
    StreamState.Builder counters = StreamState.newBuilder();
    if (!runner.pack(counters)) {
      return;
    }
    terms.beforeLongWork();
    terms.setUpkeep(true);
    try {
      var _ = terms.inHalfTheTimeLeft(this::rebuildWhileThereIsTime);
      if (hopeless != null && sql.tryRun("BEGIN IMMEDIATE")) {
        strikeOff(hopeless);
      }
      // If the client has left, the next may be as impatient.
      terms.checkBeforeStatement();
    } catch (SqlFailure _) {
      runner.rollBack();
      runner.schema().setBacklogAside();
    } finally {
      terms.setUpkeep(false);
      runner.unpack(counters.build());
    }
  }

  private boolean rebuildWhileThereIsTime() {
    while (rebuildNext()) {
      // Each has its own commit.
    }
    return true;
  }

  /** False if this request can do no more. */
  private boolean rebuildNext() {
    long startNanos = terms.nowNanos();
    String index = null;
    try {
      if (read().isEmpty()) {
        runner.schema().setBacklogAside();
        return false;
      }
      if (!sql.tryRun("BEGIN IMMEDIATE")) {
        return false;
      }
      // Another stream may have done the last one meanwhile.
      String next = read().stream().findFirst().orElse("");
      index = next;
      computed.rebuildAlone(next);
      fullText.tables().stream()
          .filter(table -> table.name().equals(next))
          .forEach(fullText::bringUpToDate);
      strikeOff(next);
      return true;
    } catch (SqlFailure failure) {
      runner.rollBack();
      boolean hadItsChance = terms.nowNanos() - startNanos >= terms.requestNanos() / 3;
      if (index != null && (hadItsChance || !failure.mayPass())) {
        LOG.warn(
            "An index of a database of account {} was left as it is: {}",
            terms.account(),
            failure.toError().getCode());
        hopeless = index;
      } else if (hadItsChance || !terms.isOutOfTime()) {
        throw failure;
      }
      return false;
    }
  }

  private void strikeOff(String index) {
    noteDown(read().stream().filter(other -> !other.equals(index)).toList());
    sql.run("COMMIT");
  }

  private List<String> read() {
    return lists().stream().flatMap(list -> sql.column("SELECT * FROM " + list).stream()).toList();
  }

  private List<String> lists() {
    return sql
        .column(
            "SELECT sql FROM main.sqlite_schema WHERE type = 'view' AND name GLOB "
                + Quote.text(VIEW + "*"))
        .stream()
        .map(LIST::matcher)
        .filter(Matcher::lookingAt)
        .map(list -> "main." + list.group(1))
        .toList();
  }

  private void noteDown(List<String> indexes) {
    lists().forEach(list -> sql.run("DROP VIEW " + list));
    if (!indexes.isEmpty()) {
      String rows = indexes.stream().map(Quote::text).collect(joining("), (", "(", ")"));
      sql.run("CREATE VIEW main." + Quote.name(sql.upkeep().freeName(VIEW)) + BODY + rows);
    }
  }
}
