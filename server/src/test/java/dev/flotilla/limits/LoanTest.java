package dev.flotilla.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoanTest implements Loop {
  private final FairPool pool = new FairPool(600);
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private long pages;
  private long connections;
  private long tables;

  @BeforeEach
  void lend() {
    Loan.Lender lender = Loan.from(pool, this);
    lender.lendTo(Loan.Borrower.PAGES, bytes -> pages = bytes);
    lender.lendTo(Loan.Borrower.CONNECTIONS, bytes -> connections = bytes);
  }

  @Test
  void aSmallDrawDisturbsNoCache() {
    assertThat(pool.draw(1, 100)).isTrue();
    pool.giveBack(1, 100);

    assertThat(pages).isEqualTo(400);
    assertThat(connections).isEqualTo(100);
    assertThat(timers).isEmpty();
  }

  @Test
  void whatIsDrawnAndWhatIsLentNeverPassThePool() {
    for (long account = 1; account <= 5; account++) {
      while (pool.draw(account, 10)) {
        assertThat(pool.totalDrawn() + pages + connections).isBetween(500L, 600L);
      }
    }
    assertThat(pool.totalDrawn()).isGreaterThan(550);
  }

  @Test
  void memoryIsLentAgainOnlyOnceItHasBeenFreeForAWhile() {
    pool.overdraw(1, 400);
    pool.giveBack(1, 400);
    assertThat(pages + connections).isEqualTo(200);

    pool.overdraw(1, 300);
    pool.giveBack(1, 300);
    timers.remove().run();
    assertThat(pages + connections).isEqualTo(300);

    timers.remove().run();
    assertThat(pages + connections).isEqualTo(500);
    assertThat(timers).isEmpty();
  }

  @Test
  void theTablesGetWhatTheyWantOfHalfOfThePagesPart() {
    FairPool other = new FairPool(600);
    TablesLoan loan = new TablesLoan(Loan.from(other, this), this::resizeTables);
    loan.lendTo(Loan.Borrower.PAGES, this::resizePages);

    loan.want(50);
    assertThat(List.of(tables, pages)).containsExactly(50L, 350L);
    loan.want(1_000);
    assertThat(List.of(tables, pages)).containsExactly(200L, 200L);
    other.overdraw(1, 350);
    assertThat(List.of(tables, pages)).containsExactly(100L, 100L);
    other.giveBack(1, 350);
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
    loan.want(0);
    assertThat(List.of(tables, pages)).containsExactly(0L, 400L);
  }

  private void resizeTables(long bytes) {
    tables = bytes;
    assertThat(tables + pages).isLessThanOrEqualTo(400);
  }

  private void resizePages(long bytes) {
    pages = bytes;
    assertThat(tables + pages).isLessThanOrEqualTo(400);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
