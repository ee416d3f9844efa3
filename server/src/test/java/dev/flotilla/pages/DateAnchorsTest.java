package dev.flotilla.pages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.pages.DateAnchor;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DateAnchorsTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long START = 20_000 * DAY;
  private static final Volume VOLUME = Volumes.empty(START - DAY);

  private List<DateAnchor> logged = List.of();

  @Test
  void historyFromBeforeTheFirstAnchorLastsAWholePeriodFromIt() {
    assertThat(dateOfAge(2 * DAY, DAY)).isNotPositive();
    log(0, START);

    assertThat(dateOfAge(DAY - 1, DAY)).isNotPositive();
    assertThat(dateOfAge(DAY + 1, DAY)).isEqualTo(START + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void noJumpsMakeACommitSeemOlderThanItIs(int seed) {
    Random random = new Random(seed);
    List<DateAnchor> commits = new ArrayList<>();
    long offset = START;
    long now = 0;
    for (int step = 0; step < 300; step++) {
      offset += random.nextLong(-HOUR, 3 * HOUR) >> random.nextInt(16);
      log(now, now + offset);
      now += random.nextLong(1, HOUR);
      commits.add(DateAnchors.anchor(now, now + offset));

      long age = random.nextLong(3 * DAY);
      long date = dateOfAge(now, age);
      long latest = now - age;
      assertThat(commits)
          .noneMatch(it -> it.getDateMillis() <= date && it.getSteadyMillis() > latest);
      assertThat(logged).hasSizeLessThanOrEqualTo(DateAnchors.MAX_ANCHORS);
    }
  }

  /** As when the monotonic clock runs 4% slow. */
  @Test
  void commitsGrowOldThoughTheClocksNeverStopJumping() {
    for (long now = 0; now < 30 * DAY; now += 50_000) {
      long date = START + now + now / 25;
      log(now, date);
      if (now > DAY) {
        assertThat(date - dateOfAge(now, DAY)).isLessThan(DAY + DAY / 4);
      }
    }
  }

  @Test
  void aVolumeKeepsItsAgesInAShardThatHasJustBeenDown() {
    log(0, START);
    Volume.Builder written = VOLUME.toBuilder();
    written.getHeadBuilder().setVersion(1);
    Volume sent = DateAnchors.at(5 * DAY, logged).sendWith(written.build());
    log(HOUR, START + 5 * DAY);

    Volume arrived = DateAnchors.receive(sent, HOUR);

    assertThat(DateAnchors.at(2 * HOUR, logged).dateOfAge(arrived, DAY))
        .isEqualTo(START + 4 * DAY + HOUR);
  }

  private void log(long steadyMillis, long dateMillis) {
    logged =
        DateAnchors.at(steadyMillis, logged)
            .followedBy(DateAnchors.anchor(steadyMillis, dateMillis))
            .anchors();
  }

  private long dateOfAge(long steadyMillis, long ageMillis) {
    return DateAnchors.at(steadyMillis, logged).dateOfAge(VOLUME, ageMillis);
  }
}
