package dev.flotilla.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A loop whose every turn reads all the requests that have reached its sockets, and then runs its
 * timers and tasks. It can serve 10,000 queries a second.
 */
class QuerySchedulerTest implements Loop {
  private static final long MILLI = 1_000_000;
  private static final long READ_NANOS = 5_000;

  /** A client whose requests wait in its own queue once its connections are all busy. */
  private final class Account {
    Tenant tenant;
    int databases = 1;
    int sent;
    long serveNanos = 95_000;
    int connections = 2_500;
    boolean hasStream;
    boolean isSpread;
    int unsent;
    int open;
    int answered;
    int refused;
    int startedWithBacklog;
    long longestWait;

    Account(long id) {
      this.tenant = Tenant.of(id);
    }

    Tenant nextTenant() {
      return databases == 1 ? tenant : new Tenant(tenant.account(), "db" + (sent++ % databases));
    }

    void send() {
      for (int free = connections - open; unsent > 0 && free > 0; free--, unsent--, open++) {
        now += readNanos;
        Query query = new Query(this, turnStart);
        if (hasStream || scheduler.admits(query.tenant())) {
          scheduler.submit(query, now);
        } else {
          query.refuse(QueryScheduler.OVERLOADED);
        }
      }
    }
  }

  private final class Query implements QueryScheduler.Entry {
    private final Account account;
    private final Tenant tenant;
    private final long sentNanos;

    Query(Account account, long sentNanos) {
      this.account = account;
      this.tenant = account.nextTenant();
      this.sentNanos = sentNanos;
    }

    @Override
    public boolean isSpreadRead() {
      return account.isSpread;
    }

    @Override
    public Tenant tenant() {
      return tenant;
    }

    @Override
    public boolean continuesStream() {
      return account.hasStream;
    }

    @Override
    public void run() {
      account.startedWithBacklog += scheduler.hasBacklog(this) ? 1 : 0;
      now += account.serveNanos;
      account.answered++;
      account.open--;
      account.longestWait = Math.max(account.longestWait, now - sentNanos);
    }

    @Override
    public void refuse(Failure overloaded) {
      now += refuseNanos;
      account.refused++;
      account.open--;
    }
  }

  private QueryScheduler scheduler = new QueryScheduler(this);
  private final Account greedy = new Account(1);
  private final Account modest = new Account(2);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> timers = new ArrayList<>();
  private long readNanos = READ_NANOS;
  private long refuseNanos = 4_000;
  private long otherWorkNanos;
  private long now;
  private long turnStart;
  private long arrivedUpTo;
  private long longestTurn;

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 10_000})
  void atTwiceTheLoadAllTheExcessIsRefusedAndTheModestAccountUnharmed(int databases) {
    greedy.databases = databases;
    offer(19, Duration.ofSeconds(5));
    offer(19, Duration.ofSeconds(10));

    assertThat(greedy.answered + modest.answered).isGreaterThan(90_000);
    assertThat(greedy.unsent).isZero();
    assertThat(greedy.longestWait).isLessThan(100 * MILLI);
    assertThat(modest.refused).isZero();
    assertThat(modest.longestWait).isLessThan(5 * MILLI);
    assertThat(longestTurn).isLessThan(5 * MILLI);

    greedy.unsent = 0;
    offer(5, Duration.ofSeconds(2));
    offer(5, Duration.ofSeconds(1));
    assertThat(greedy.refused).isZero();
  }

  @Test
  void aFloodOfOneDatabaseLeavesAnotherOfItsAccountUnharmed() {
    modest.tenant = new Tenant(greedy.tenant.account(), "modest");
    offer(19, Duration.ofSeconds(5));
    offer(19, Duration.ofSeconds(10));

    assertThat(greedy.refused).isPositive();
    assertThat(modest.refused).isZero();
    assertThat(modest.longestWait).isLessThan(5 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 10_000})
  void aFloodThatCostsMoreToRefuseThanTheLoopHasLeavesItAThirdForAnswers(int databases) {
    greedy.databases = databases;
    refuseNanos = 30_000;
    greedy.connections = 1_000;
    offer(200, Duration.ofSeconds(10));
    offer(200, Duration.ofSeconds(10));

    assertThat(greedy.answered + modest.answered).isGreaterThan(30_000);
    assertThat(modest.refused).isZero();
  }

  @Test
  void aPauseDuringOneAccountsFloodGetsNoOtherRefused() {
    List<Account> bystanders = LongStream.range(3, 13).mapToObj(Account::new).toList();
    offer(19, Duration.ofSeconds(5));
    assertThat(greedy.refused).isPositive();

    for (Account bystander : bystanders) {
      bystander.unsent = bystander.tenant.account() == 12 ? 200 : 10;
      bystander.send();
    }
    assertThat(bystanders).allMatch(it -> it.refused == 0);
  }

  @Test
  void norDoesOneInWhichTheirQueriesOutnumberTheFlood() {
    List<Account> bystanders = LongStream.range(3, 103).mapToObj(Account::new).toList();
    offer(19, Duration.ofSeconds(5));

    for (int round = 0; round < 3; round++) {
      for (Account bystander : bystanders) {
        bystander.unsent = 5;
        bystander.send();
      }
      offer(19, Duration.ofMillis(1));
    }
    offer(19, Duration.ofSeconds(1));
    assertThat(bystanders).allMatch(it -> it.answered == 15);
  }

  @Test
  void norDoesOneLineThatStaysFarOverTheBound() {
    List<Account> bystanders = LongStream.range(3, 103).mapToObj(Account::new).toList();
    greedy.hasStream = true;
    offer(19, Duration.ofSeconds(5));

    for (int round = 0; round < 2; round++) {
      for (Account bystander : bystanders) {
        bystander.unsent = 7 - 5 * round;
        bystander.send();
      }
      offer(19, Duration.ofMillis(1));
    }
    offer(19, Duration.ofSeconds(1));
    assertThat(bystanders).allMatch(it -> it.answered == 9);
  }

  @Test
  void aFloodIsRefusedThoughEachOfFourLoopsHasFewOfItsConnections() {
    scheduler = new QueryScheduler(this, /* loops= */ 4);
    greedy.connections = 400;
    offer(19, Duration.ofSeconds(5));
    offer(19, Duration.ofSeconds(5));

    assertThat(greedy.unsent).isZero();
    assertThat(greedy.answered).isGreaterThan(35_000);
    assertThat(modest.refused).isZero();
  }

  /** As after a restart. Each client has one pool of connections for all its accounts. */
  @Test
  void anOverloadByManyAccountsLeavesNoBacklogAtTheirClients() {
    List<Account> accounts = LongStream.range(3, 303).mapToObj(Account::new).toList();
    accounts.forEach(it -> it.serveNanos = 400_000);
    // One line stays long whatever is refused, and the others must not be measured by it.
    greedy.hasStream = true;
    greedy.connections = 400;
    greedy.unsent = 100_000;
    RandomGenerator random = new SplittableRandom(1);
    int due = 20_000;
    for (long end = now + Duration.ofSeconds(6).toNanos(); now < end; ) {
      int free = 2_500 - accounts.stream().mapToInt(it -> it.open).sum();
      long before = now;
      for (; due > 0 && free > 0; due--, free--) {
        Account account = accounts.get((int) Math.pow(accounts.size(), random.nextDouble()) - 1);
        account.unsent = 1;
        account.send();
      }
      offer(0, Duration.ofMillis(1));
      due += (int) (3 * (now - before) / MILLI);
    }

    assertThat(due).isLessThan(100);
    assertThat(accounts.stream().mapToInt(it -> it.open).sum()).isLessThan(1_200);
    assertThat(accounts.stream().mapToInt(it -> it.answered).sum()).isGreaterThan(12_000);
    assertThat(modest.refused).isZero();
  }

  @Test
  void aSlowNodeThatCatchesUpOnALightLoadRefusesNothing() {
    modest.serveNanos = 2 * MILLI;
    offer(0, Duration.ofSeconds(4));
    assertThat(modest.open).isGreaterThan(1_900);
    assertThat(modest.refused).isZero();

    modest.serveNanos = 200_000;
    offer(0, Duration.ofSeconds(2));
    assertThat(modest.open).isLessThan(10);
    assertThat(modest.refused).isZero();
  }

  @Test
  void aNodeThatStaysSlowRunsNoQueryThatHasWaitedForLong() {
    modest.serveNanos = 5 * MILLI;
    offer(0, Duration.ofSeconds(60));

    assertThat(modest.answered).isGreaterThan(11_000);
    assertThat(modest.longestWait).isLessThan(5_100 * MILLI);
  }

  @Test
  void accountsGetEqualTimeWhateverTheirQueriesCost() {
    greedy.serveNanos = 10 * modest.serveNanos;
    readNanos = 0;
    greedy.connections = modest.connections = 200;
    modest.unsent = Integer.MAX_VALUE / 2;
    offer(20, Duration.ofSeconds(10));

    assertThat(modest.answered).isBetween(9 * greedy.answered, 11 * greedy.answered);
  }

  @Test
  void pausesAreWorkedOffWithoutRefusing() {
    for (int i = 0; i < 10; i++) {
      now += 200 * MILLI;
      offer(6, Duration.ofSeconds(2));
      assertThat(greedy.refused + modest.refused).isZero();
    }
  }

  @Test
  void soIsAFailoversBacklogThoughAsLongAPauseIsNot() {
    now += 700 * MILLI;
    scheduler.onFailover();
    offer(6, Duration.ofSeconds(3));
    assertThat(greedy.refused + modest.refused).isZero();
    assertThat(greedy.unsent).isZero();

    now += 700 * MILLI;
    offer(6, Duration.ofSeconds(3));
    assertThat(greedy.refused).isPositive();
  }

  @Test
  void aFloodIsRefusedAgainAfterAFailover() {
    offer(19, Duration.ofSeconds(5));
    scheduler.onFailover();
    offer(19, Duration.ofSeconds(5));

    assertThat(greedy.unsent).isZero();
    assertThat(modest.refused).isZero();
    assertThat(modest.longestWait).isLessThan(50 * MILLI);
  }

  @Test
  void aNewJvmIsWaitedFor() {
    greedy.serveNanos *= 10;
    modest.serveNanos *= 10;
    offer(1, Duration.ofSeconds(1));
    assertThat(greedy.refused + modest.refused).isZero();
  }

  @Test
  void longTurnsOfOtherWorkDoNotStarveQueries() {
    otherWorkNanos = 10 * MILLI;
    modest.serveNanos = 200_000;
    offer(0, Duration.ofSeconds(10));
    assertThat(modest.refused).isZero();
    assertThat(modest.longestWait).isLessThan(50 * MILLI);
  }

  @Test
  void aDearTurnIsSharedByMoreQueries() {
    otherWorkNanos = 3 * MILLI / 2;
    offer(6, Duration.ofSeconds(10));
    assertThat(greedy.refused).isZero();
    assertThat(greedy.longestWait).isLessThan(15 * MILLI);
  }

  @Test
  void aClosedLoopIsNeverRefusedHoweverSlowTheNode() {
    greedy.serveNanos *= 100;
    greedy.connections = 256;
    modest.connections = 1;
    offer(100, Duration.ofSeconds(60));
    assertThat(greedy.answered).isPositive();
    assertThat(greedy.refused).isZero();
  }

  @Test
  void anOpenStreamIsNeverRefused() {
    greedy.hasStream = true;
    offer(19, Duration.ofSeconds(10));
    assertThat(greedy.open).isGreaterThan(2_000);
    assertThat(greedy.refused).isZero();
  }

  @Test
  void aLightLoadNeverWaitsInLine() {
    offer(2, Duration.ofSeconds(1));
    assertThat(greedy.longestWait).isEqualTo(2 * (READ_NANOS + greedy.serveNanos));
    assertThat(timers).isEmpty();
  }

  @Test
  void aYoungLoopPutsOffAFloodOfCreatesWhileManyAccountsCrowdIt() {
    crowd(100);
    assertThatThrownBy(this::floodWithCreates).hasMessageContaining("has just started");

    offer(1, Duration.ofSeconds(3));
    assertThatCode(this::floodWithCreates).doesNotThrowAnyException();
  }

  @Test
  void butStillServesFiveAccountsInEachSecond() {
    crowd(100);
    assertThatThrownBy(this::floodWithCreates).hasMessageContaining("has just started");

    assertThatCode(() -> LongStream.rangeClosed(2, 5).forEach(scheduler::checkRoomForCreate))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> scheduler.checkRoomForCreate(/* account= */ 6))
        .hasMessageContaining("has just started");

    now += Duration.ofSeconds(1).toNanos();
    assertThatCode(() -> LongStream.rangeClosed(6, 10).forEach(scheduler::checkRoomForCreate))
        .doesNotThrowAnyException();
  }

  private void floodWithCreates() {
    for (int i = 0; i < 6; i++) {
      scheduler.checkRoomForCreate(/* account= */ 1);
    }
  }

  @Test
  void aFloodOfFewAccountsPutsOffNoCreate() {
    crowd(10);
    assertThatCode(this::floodWithCreates).doesNotThrowAnyException();
  }

  @Test
  void norDoesOneAccountsFloodWithManyOthersBesideIt() {
    greedy.unsent = 2_000;
    greedy.send();
    crowd(100);
    assertThatCode(this::floodWithCreates).doesNotThrowAnyException();
  }

  @Test
  void afterItsFirstMinuteALoopPutsOffNoCreate() {
    now += Duration.ofMinutes(1).toNanos();
    crowd(100);
    assertThatCode(this::floodWithCreates).doesNotThrowAnyException();
  }

  @Test
  void onlyADatabaseWithALongLineOfItsOwnHasABacklog() {
    Account wide = new Account(99);
    wide.databases = 100;
    wide.unsent = 400;
    wide.send();
    offer(20, Duration.ofMillis(200));

    assertThat(greedy.startedWithBacklog).isGreaterThan(greedy.answered / 2);
    assertThat(wide.startedWithBacklog + modest.startedWithBacklog).isZero();
  }

  @Test
  void thousandsOfRefusalsTakeManyShortTurns() {
    RefusalQueue refusals = new RefusalQueue(this);
    for (int i = 0; i < 3_000; i++) {
      Query query = new Query(greedy, now);
      refusals.add(() -> query.refuse(QueryScheduler.OVERLOADED));
    }
    offer(0, Duration.ofMillis(30));

    assertThat(greedy.refused).isEqualTo(3_000);
    assertThat(longestTurn).isLessThan(MILLI);
  }

  @Test
  void andFewerLongOnes() {
    RefusalQueue refusals = new RefusalQueue(this);
    for (int i = 0; i < 3_000; i++) {
      Query query = new Query(greedy, now);
      refusals.add(() -> query.refuse(QueryScheduler.OVERLOADED));
    }
    otherWorkNanos = 30 * MILLI;
    offer(0, Duration.ofMillis(400));

    assertThat(greedy.refused).isEqualTo(3_000);
  }

  @Test
  void spreadReadsLetTheLoopReadItsSocketsSooner() {
    greedy.isSpread = true;
    greedy.serveNanos = 5_000;
    greedy.unsent = 150;
    readNanos = 0;
    offer(0, Duration.ofMillis(5));

    assertThat(greedy.answered).isEqualTo(150);
    assertThat(longestTurn).isLessThan(2 * MILLI / 5);
  }

  private void crowd(int accounts) {
    for (int id = 0; id < accounts; id++) {
      Account account = new Account(100 + id);
      account.unsent = 1_000 / accounts;
      account.send();
    }
  }

  private void offer(int greedyPerMilli, Duration time) {
    longestTurn = 0;
    for (Account account : List.of(greedy, modest)) {
      account.answered = account.refused = 0;
      account.longestWait = 0;
    }
    for (long end = now + time.toNanos(); now < end; ) {
      turnStart = now = timers.isEmpty() ? Math.max(now, arrivedUpTo + MILLI) : now;
      for (; arrivedUpTo + MILLI <= now; arrivedUpTo += MILLI) {
        greedy.unsent += greedyPerMilli;
        modest.unsent++;
      }
      greedy.send();
      modest.send();
      now += otherWorkNanos;
      tasks.addAll(timers);
      timers.clear();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      longestTurn = Math.max(longestTurn, now - turnStart);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    assertThat(delay).isZero();
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public long wallMillis() {
    return now / MILLI;
  }
}
