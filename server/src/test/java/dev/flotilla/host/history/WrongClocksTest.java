package dev.flotilla.host.history;

import static dev.flotilla.host.HostRig.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sim.World;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.usage.BreakdownQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random clock jumps, crashes, restarts and moves between writes. A past time gives the state at
 * that time or 400, and no state expires within its period.
 */
class WrongClocksTest extends OneDatabase {
  private static final int STEPS = 60;
  private static final List<Integer> ERROR_SECONDS = List.of(5, 30, 300, 21_600);

  /** Clocks may differ by a second unnoticed. */
  private static final long SLACK_MILLIS = 1_100;

  /** A commit, the true times between which it was made, and the time that it was given. */
  private record Write(
      long version,
      long sentMillis,
      long answeredMillis,
      long datedMillis,
      boolean isFirstAtItsDate) {}

  private final List<Write> writes = new ArrayList<>();
  private final Map<String, Duration> errors = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private Random random;
  private MoveRig moves;
  private int answered;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("clockSeeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneWrongClockAtATimeGivesNoWrongPastAndExpiresNothingEarly(int seed) {
    begin(seed);
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> setClocks(List.of(anyHost()));
        case 2 -> crashOrRestart();
        case 3 -> restartAtOnce();
        case 4 -> move();
        default -> pause();
      }
      write();
      checkNothingExpiredEarly();
      checkPast(writes.get(Math.max(0, writes.size() - 1 - random.nextInt(8))));
    }
    assertThat(answered).as("times that were not refused").isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {-900, -50, 50, 900})
  void oneClockThatIsUnderASecondOffIsCorrectedByTheOthers(int errorMillis) {
    begin(1);
    for (String host : HOSTS) {
      world.machine(host).jumpWallClock(Duration.ofMillis(errorMillis));
      world.runFor(Duration.ofSeconds(5));
      checkWritesAreDatedTruly();
      world.machine(host).jumpWallClock(Duration.ofMillis(-errorMillis));
      world.runFor(Duration.ofSeconds(5));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-900, 900})
  void soIsOneThatHasJustBeenSetWrongOrRight(int errorMillis) {
    begin(1);
    for (String host : HOSTS) {
      for (int step : List.of(errorMillis, -errorMillis)) {
        world.machine(host).jumpWallClock(Duration.ofMillis(step));
        checkWritesAreDatedTruly();
      }
    }
  }

  private void checkWritesAreDatedTruly() {
    for (int i = 0; i < 30; i++) {
      world.runFor(Duration.ofMillis(100));
      write();
      Write last = writes.getLast();
      assertThat(last.datedMillis)
          .as("the commit's time")
          .isBetween(last.sentMillis - 3, last.answeredMillis + 3);
    }
  }

  @Test
  void andOneThatHasJustBeenSetByALittle() {
    soIsOneThatHasJustBeenSetWrongOrRight(50);
  }

  /** As when hosts recover from a bad time server one by one. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theLastOfSeveralFastClocksGivesNoWrongPast(int seed) {
    begin(seed);
    List<String> fast = new ArrayList<>(HOSTS);
    Collections.shuffle(fast, random);
    if (random.nextBoolean()) {
      fast.removeLast();
    }
    Duration error = Duration.ofSeconds(random.nextBoolean() ? 300 : 600);
    fast.forEach(host -> world.machine(host).jumpWallClock(error));
    note("fast " + fast);
    while (fast.size() > 1) {
      world.runFor(Duration.ofSeconds(6));
      world.machine(fast.removeLast()).jumpWallClock(error.negated());
    }
    world.runFor(Duration.ofSeconds(6));
    for (int step = 0; step < 6; step++) {
      write();
      world.runFor(Duration.ofSeconds(3));
      checkPast(writes.getLast());
      switch (random.nextInt(3)) {
        case 0 -> restartAtOnce();
        case 1 -> move();
        default -> pause();
      }
    }

    // Once all clocks are right, and past the dates that they gave, nothing new is in doubt.
    world.machine(fast.getFirst()).jumpWallClock(error.negated());
    world.runFor(error.plusSeconds(10));
    write();
    world.runFor(Duration.ofSeconds(6));
    write();
    world.runFor(Duration.ofSeconds(3));
    answered = 0;
    checkPast(writes.getLast());
    assertThat(answered).as("times that were not refused, after %s", story).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theLastFastClockBesideASilentMemberGivesNoWrongPast(String putRight) {
    begin(1);
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofMinutes(10)));
    checkPastsWithoutC(putRight);
  }

  @Test
  void aSilentMemberThatWasPutRightStillCounts() {
    beginWithFastClocks();
    world.machine("c").jumpWallClock(Duration.ofMinutes(-10));
    checkPastsWithoutC("a");
  }

  @Test
  void clocksThatWereFastSinceTheirHostsStartedGiveNoWrongPast() {
    beginWithFastClocks();
    checkPastsWithoutC("a");
  }

  /** Every reading is that of right clocks, ten minutes later. */
  @Test
  @ExpectedToFail("on the wrong side")
  void clocksThatAreAllFastAlikeGiveNoWrongPast() {
    beginWithFastClocks();
    for (int step = 0; step < 6; step++) {
      write();
      world.runFor(Duration.ofSeconds(6));
      checkPast(writes.getLast());
    }
  }

  @Test
  void clocksThatWereSlowSinceTheirHostsStartedGiveNoWrongPast() {
    begin(1);
    world.runFor(Duration.ofMinutes(11));
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofMinutes(-10)));
    HOSTS.forEach(host -> world.machine(host).restart());
    world.runFor(Duration.ofSeconds(16));
    world.machine("c").crash();
    world.machine("b").jumpWallClock(Duration.ofMinutes(10));
    world.runFor(Duration.ofSeconds(6));
    long before = trueMillis();
    world.runFor(Duration.ofSeconds(6));
    write();

    assertThat(
            world.awaitFailure(
                rig.snapshot(database, TakeSnapshot.newBuilder().setAtMillis(before))))
        .hasMessageContaining("apart");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusalForClocksThatDisagreeEndsOnceMostAgree(boolean isPutRight) {
    begin(1);
    world.machine("c").crash();
    world.machine("a").jumpWallClock(Duration.ofMinutes(-10));
    world.runFor(Duration.ofSeconds(6));
    write();
    world.runFor(Duration.ofSeconds(3));
    var take = TakeSnapshot.newBuilder().setAtMillis(trueMillis());
    world.runFor(Duration.ofSeconds(3));
    write();
    assertThat(world.awaitFailure(rig.snapshot(database, take))).hasMessageContaining("apart");

    if (isPutRight) {
      world.machine("a").jumpWallClock(Duration.ofMinutes(10));
    } else {
      world.machine("c").restart();
    }
    world.runFor(Duration.ofSeconds(6));
    assertThat(answerOf(() -> rig.snapshot(database, take)).getRevision().getVersion())
        .isEqualTo(writes.getLast().version - 1);
  }

  @Test
  void rightClocksBesideASilentMemberRefuseNoTime() {
    begin(1);
    world.machine("c").crash();
    answered = 0;
    for (int step = 0; step < STEPS; step++) {
      world.runFor(Duration.ofSeconds(1));
      write();
      checkPast(writes.getLast());
    }
    assertThat(answered).isEqualTo(STEPS);
  }

  @Test
  void newHostsExpireNothingEarlyThatSlowClocksHaveDated() {
    begin(1);
    Duration error = HostRig.HISTORY.multipliedBy(2);
    world.runFor(error.plusSeconds(30));
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(error.negated()));
    world.runFor(Duration.ofSeconds(10));
    write();
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(error));
    for (String host : HOSTS) {
      world.machine(host).crash();
      world.machine(host).disk().wipe();
      world.machine(host).restart();
      world.runFor(Duration.ofSeconds(20));
    }
    checkNothingExpiredEarly();
  }

  private void beginWithFastClocks() {
    begin(1);
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofMinutes(10)));
    HOSTS.forEach(host -> world.machine(host).restart());
    world.runFor(Duration.ofSeconds(8));
  }

  private void checkPastsWithoutC(String putRight) {
    world.runFor(Duration.ofSeconds(8));
    world.machine("c").crash();
    world.machine(putRight).jumpWallClock(Duration.ofMinutes(-10));
    for (int step = 0; step < 6; step++) {
      world.runFor(Duration.ofSeconds(6));
      write();
      world.runFor(Duration.ofSeconds(3));
      checkPast(writes.getLast());
    }
  }

  /** No time is right if most clocks are wrong alike, but the history must last. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyWrongClocksExpireNothingEarly(int seed) {
    begin(seed);
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(8)) {
        case 0 -> setClocks(HOSTS);
        case 1 -> setClocks(List.of(anyHost(), anyHost()));
        case 2 -> crashOrRestart();
        case 3 -> restartAtOnce();
        default -> pause();
      }
      write();
      checkNothingExpiredEarly();
    }
  }

  private void begin(int seed) {
    random = new Random(seed);
    moves = new MoveRig(rig);
    world.runFor(Duration.ofSeconds(3));
    write();
    world.runFor(Duration.ofSeconds(3));
    write();
    checkPast(writes.getFirst());
  }

  /** Puts the wrong clocks right, and mostly then makes those of the hosts wrong. */
  private void setClocks(List<String> hosts) {
    errors.forEach((host, error) -> world.machine(host).jumpWallClock(error.negated()));
    errors.clear();
    if (random.nextInt(3) > 0) {
      int seconds = ERROR_SECONDS.get(random.nextInt(ERROR_SECONDS.size()));
      Duration error = Duration.ofSeconds(random.nextBoolean() ? seconds : -seconds);
      hosts.forEach(host -> errors.put(host, error));
      errors.keySet().forEach(host -> world.machine(host).jumpWallClock(error));
    }
    note("clocks " + errors);
  }

  private void crashOrRestart() {
    String down = HOSTS.stream().filter(it -> !world.machine(it).isUp()).findAny().orElse(null);
    if (down == null) {
      String host = anyHost();
      world.runFor(Duration.ofSeconds(8)); // A member that was down gets its vote back.
      note("crash " + host);
      world.machine(host).crash();
    } else {
      note("start " + down);
      world.machine(down).restart();
    }
  }

  private void restartAtOnce() {
    for (String host : random.nextBoolean() ? HOSTS : List.of(anyHost())) {
      if (world.machine(host).isUp()) {
        note("restart " + host);
        world.machine(host).restart();
      }
    }
  }

  private void move() {
    note("move");
    boolean isHome = database.getRoute().getShard() == HostRig.SHARD;
    int target = isHome ? HostRig.OTHER_SHARD : HostRig.SHARD;
    // The test feeds each entry only once, so the target must be serving.
    var query = BreakdownQuery.newBuilder().setShard(target).build();
    answerOf(() -> rig.call(target, ShardCalls.BREAKDOWN, query));
    database = moves.move(database, target);
  }

  private void pause() {
    world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 3_000 : 30_000)));
  }

  private void write() {
    var before = head();
    long sent = trueMillis();
    assertThat(answerOf(() -> rig.send(rig.query(database, INSERT))).getResults(0).hasOk())
        .isTrue();
    long answer = trueMillis();
    var head = head();
    boolean isFirst = head.getTimeMillis() > before.getTimeMillis();
    writes.add(new Write(head.getVersion(), sent, answer, head.getTimeMillis(), isFirst));
    note("version %s dated %s".formatted(head.getVersion(), head.getTimeMillis() - sent));
  }

  private void checkPast(Write near) {
    long at = near.answeredMillis + random.nextInt(-3_000, 3_000);
    var snapshot = settled(() -> rig.snapshot(database, TakeSnapshot.newBuilder().setAtMillis(at)));
    if (snapshot.isCompletedExceptionally()) {
      return;
    }
    answered++;
    Snapshot past = snapshot.join();
    for (Write write : writes) {
      boolean isIn = write.version <= past.getRevision().getVersion();
      assertThat(isIn ? write.sentMillis - at : at - write.answeredMillis)
          .as("how far %s is on the wrong side of %s, after %s", write, at, story)
          .isLessThan(SLACK_MILLIS);
    }
  }

  /** A state is due once the write that ended it is as old as the period. */
  private void checkNothingExpiredEarly() {
    long floorMillis = rig.describe(database).getHistoryFromMillis();
    long due = trueMillis() - HostRig.HISTORY.toMillis() + SLACK_MILLIS;
    assertThat(writes)
        .as("writes before the history's start at %s, after %s", floorMillis, story)
        .noneMatch(
            it -> it.isFirstAtItsDate && it.datedMillis <= floorMillis && it.sentMillis > due);
  }

  private Revision head() {
    return answerOf(() -> rig.snapshot(database, TakeSnapshot.newBuilder())).getRevision();
  }

  private <T> T answerOf(Supplier<CompletableFuture<T>> call) {
    return settled(call).join();
  }

  /** Repeats a call through changes of leader, until it has an answer or gets 400. */
  private <T> CompletableFuture<T> settled(Supplier<CompletableFuture<T>> call) {
    long deadline = world.nanos() + Duration.ofSeconds(20).toNanos();
    while (true) {
      CompletableFuture<T> answer = call.get();
      world.runUntil(answer::isDone);
      if (!answer.isCompletedExceptionally()
          || Failure.of(answer.exceptionNow()).code() == Failure.Code.BAD_REQUEST) {
        return answer;
      }
      assertThat(world.nanos()).as("%s after %s", answer, story).isLessThan(deadline);
    }
  }

  private String anyHost() {
    return HOSTS.get(random.nextInt(HOSTS.size()));
  }

  private long trueMillis() {
    return World.wallTime(world.nanos()).toEpochMilli();
  }

  private void note(String event) {
    story.add("\n%s %s".formatted(trueMillis(), event));
  }
}
