package dev.flotilla.object.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.sql.text.StatementShape;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.usage.Insight;
import java.util.List;
import org.junit.jupiter.api.Test;

class InsightsTest {
  private static final long BUDGET_BYTES = 4 << 20;

  private final Insights insights = new Insights(BUDGET_BYTES);
  private final StatementCounts runs = new StatementCounts();

  @Test
  void manyDatabasesStayWithinTheBudgetAndABusyOneKeepsItsCounts() {
    Activity busy = activity("busy");
    for (int i = 0; i < 400_000; i++) {
      run(activity("db" + i), "SELECT * FROM t" + i % 1_000, 1);
      run(busy, "SELECT " + i, 1);
    }

    assertThat(insights.bytes()).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES);
    assertThat(insights.describe("busy").getStatements(0).getRuns()).isEqualTo(400_000);
    assertThat(insights.describe("db100").getStatementsList()).isEmpty();
  }

  @Test
  void aDatabaseKeepsItsCostliestStatementsAndFreesAllWhenItGoes() {
    Activity varied = activity("varied");
    for (int i = 0; i < 1_000; i++) {
      run(varied, "SELECT * FROM t" + i, i % 100 == 0 ? 1_000 + i : 1);
    }

    List<Insight> kept = insights.describe("varied").getStatementsList();
    assertThat(kept).hasSizeLessThanOrEqualTo(StatementCounts.MAX_STATEMENTS);
    assertThat(kept)
        .filteredOn(it -> it.getTotalNanos() > 1)
        .hasSize(10)
        .allMatch(it -> it.getSql().endsWith(" t" + (it.getLongestNanos() - 1_000)));
    insights.forget("varied");
    assertThat(insights.bytes()).isZero();
  }

  private void run(Activity activity, String sql, long nanos) {
    StatementShape shape = StatementShape.of(sql);
    runs.add(shape.text(), shape.hash(), /* failed= */ false, nanos, 0, 0);
    activity.onRuns(runs, insights);
  }

  private static Activity activity(String id) {
    return new Activity(
        Database.newBuilder().setRoute(Route.newBuilder().setId(id)).build(), _ -> {});
  }
}
