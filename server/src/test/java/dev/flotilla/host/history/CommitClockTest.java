package dev.flotilla.host.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host whose wall clock seems to have jumped ahead may only have slept. */
class CommitClockTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  private final World world = new World(1, Topologies.of("a", "b", "c"));
  private CommitClock clock;

  @BeforeEach
  void start() {
    world.boot(context -> {
      HourClock hours = new HourClock(context);
      hours.start();
      context.loop().repeat(ofSeconds(1), ofSeconds(1), hours::tick);
    });
    clock = new CommitClock(world.context("a"));
    world.runFor(ofSeconds(5));
    world.await(clock.check(MEMBERS));
    world.runFor(ofSeconds(1));
  }

  @Test
  void theSequencerDecidesForAHostThatStartsBesideAFastAndASilentMember() {
    world.machine("b").jumpWallClock(ofSeconds(20_000));
    world.machine("c").crash();
    clock = new CommitClock(world.context("a"));
    clock.onSequencersTime(wallMillis());
    world.await(clock.check(MEMBERS));

    assertThat(clock.now().latestMillis()).isGreaterThan(wallMillis() + 19_000_000);
    assertThat(clock.likeliest().latestMillis()).isBetween(wallMillis() - 100, wallMillis() + 100);
  }

  @Test
  void aSleepLeavesNoDoubtIfAnotherMemberHasStayedAwake() {
    sleep();

    assertThat(settled()).isEqualTo(CommitTime.at(wallMillis()));
  }

  @Test
  void norDoesItIfThatMemberMissesTheFirstQuestion() {
    sleep();
    world.machine("c").powerLoss();
    world.machine("b").pause();
    world.after(ofMillis(1_200), world.machine("b")::resume);

    assertThat(settled()).isEqualTo(CommitTime.at(wallMillis()));
  }

  /** The comparison ends with the first answer that agrees, and that clock counted too little. */
  @Test
  @ExpectedToFail("earliestMillis")
  void norDoesItIfAMemberThatHasRestartedAnswersFirst() {
    sleep();
    world.machine("b").restart();
    world.machine("c").pause();
    world.after(ofMillis(100), world.machine("c")::resume);

    assertThat(settled()).isEqualTo(CommitTime.at(wallMillis()));
  }

  @Test
  void norDoesASmallStepWhoseComparisonIsSlow() {
    world.machine("a").jumpWallClock(ofMillis(50));
    List.of("b", "c").forEach(host -> world.machine(host).crash());
    world.after(ofMillis(1_500), world.machine("b")::restart);

    assertThat(settled().earliestMillis()).isBetween(wallMillis() - 53, wallMillis() - 47);
  }

  @Test
  void theDoubtStaysIfNoMemberAnswers() {
    sleep();
    List.of("b", "c").forEach(host -> world.machine(host).crash());

    assertThat(settled()).isEqualTo(new CommitTime(wallMillis() - 60_000, wallMillis()));
  }

  @Test
  void anAnswerFromBeforeTheSleepBackdatesNothing() {
    world.machine("c").pause();
    var _ = clock.check(MEMBERS);
    world.runFor(ofMillis(100));
    sleep();
    world.runFor(ofSeconds(1));

    assertThat(settled()).isEqualTo(CommitTime.at(wallMillis()));
  }

  @Test
  void aJumpThatTwoClocksMakeStaysInDoubt() {
    world.machine("b").jumpWallClock(ofSeconds(60));
    world.runFor(ofSeconds(3));
    long before = wallMillis();
    world.machine("a").jumpWallClock(ofSeconds(60));

    assertThat(settled()).isEqualTo(new CommitTime(before, wallMillis()));
  }

  /** The silent member keeps the comparison open, and the fast clock ages the other's answer. */
  @Test
  void aFastMonotonicClockDatesNoCommitLate() {
    world.machine("a").setClockRate(1.04);
    world.await(clock.check(MEMBERS));
    world.machine("c").pause();
    world.await(clock.check(MEMBERS));
    world.runFor(ofMillis(1_100));

    assertThat(settled().earliestMillis()).isBetween(wallMillis() - 5, wallMillis() + 5);
  }

  private void sleep() {
    world.machine("a").suspend();
    world.runFor(ofSeconds(60));
    world.machine("a").resume();
  }

  private CommitTime settled() {
    return world.await(clock.settled(clock.now(), () -> MEMBERS));
  }

  private long wallMillis() {
    return world.context("a").loop().wallMillis();
  }
}
