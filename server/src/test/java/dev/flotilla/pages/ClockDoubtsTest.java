package dev.flotilla.pages;

import static dev.flotilla.pages.ClockDoubts.OPEN;
import static dev.flotilla.pages.ClockDoubts.span;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.pages.Volume;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClockDoubtsTest {
  @Test
  void spansThatOverlapAreJoinedAndARepeatChangesNothing() {
    ClockDoubts doubts =
        ClockDoubts.NONE.with(List.of(span(50, 60, 1), span(0, 10, 2), span(5, 20, 3)));

    assertThat(doubts.spans()).containsExactly(span(0, 20, 3), span(50, 60, 1));
    assertThat(doubts.with(List.of(span(0, 10, 2)))).isEqualTo(doubts);
    assertThat(doubts.errorMillisAt(30)).isZero();
  }

  @Test
  void tooManySpansLoseNoDoubt() {
    var all = LongStream.range(0, 200).mapToObj(i -> span(10 * i, 10 * i + 5, i + 1)).toList();

    ClockDoubts doubts = ClockDoubts.NONE.with(all);

    assertThat(doubts.spans()).hasSize(ClockDoubts.MAX_SPANS);
    assertThat(all).allMatch(it -> doubts.errorMillisAt(it.getFromMillis()) >= it.getErrorMillis());
    assertThat(doubts.with(all)).isEqualTo(doubts);
  }

  @Test
  void aMoveTakesOnlyThoseThatBearOnTheHistoryAndClosesTheOpenOne() {
    Volume.Builder volume = Volume.newBuilder().addClockDoubts(span(110, 120, 4));
    volume.getFloorBuilder().setTimeMillis(100);
    volume.getHeadBuilder().setTimeMillis(200);

    Volume sent =
        new ClockDoubts(List.of(span(0, 50, 9), span(190, OPEN, 7))).sendWith(volume.build());

    assertThat(sent.getClockDoubtsList()).containsExactly(span(110, 120, 4), span(190, 207, 7));
  }
}
