package dev.flotilla.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import dev.flotilla.protocol.BatonMarks.Tracking;
import dev.flotilla.wire.move.Baton;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatonMarksTest {
  @ParameterizedTest
  @CsvSource({
    "'', NONE, false, false, false, false",
    "w., NONE, false, false, true, false",
    "k.s., NONE, true, true, false, false",
    "t., IN_TRANSACTION, false, false, false, false",
    "t.k.s.w., IN_TRANSACTION, true, true, true, false",
    "t.a.s., AUTOCOMMIT, false, true, false, false",
    "t.a.k.n., AUTOCOMMIT, true, false, false, true"
  })
  void marksKeepTheTextThatStoredAnswersHave(
      String text,
      Tracking tracking,
      boolean hasKeysOff,
      boolean isTied,
      boolean holdsLock,
      boolean isNew) {
    BatonMarks marks = new BatonMarks(tracking, hasKeysOff, isTied, holdsLock, isNew);
    Baton hostPart = Baton.newBuilder().setContext(7).build();

    assertThat(marks.deadBaton()).isEqualTo(text + "expired");
    assertThat(BatonMarks.in(marks.baton(hostPart))).isEqualTo(marks);
    assertThat(BatonMarks.parse(marks.baton(hostPart))).isEqualTo(hostPart);
  }

  @Test
  void aLostTransactionsBatonHoldsItsLastOne() {
    String last = "t.k.w.open";
    for (String lost :
        List.of(BatonMarks.lost(last), BatonMarks.lostTo(HashCode.fromLong(-3), last))) {
      assertThat(BatonMarks.in(lost)).matches(it -> it.isLost() && it.hasKeysOff() && !it.isTied());
      assertThat(BatonMarks.original(lost)).isEqualTo(last);
    }
  }
}
