package dev.flotilla.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import dev.flotilla.protocol.BatonFlags.Tracking;
import dev.flotilla.wire.move.Baton;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatonFlagsTest {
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
  void flagsKeepTheTextThatStoredAnswersHave(
      String text,
      Tracking tracking,
      boolean hasKeysOff,
      boolean isTied,
      boolean holdsLock,
      boolean isNew) {
    BatonFlags flags = new BatonFlags(tracking, hasKeysOff, isTied, holdsLock, isNew);
    Baton hostPart = Baton.newBuilder().setContext(7).build();

    assertThat(flags.deadBaton()).isEqualTo(text + "expired");
    assertThat(BatonFlags.in(flags.baton(hostPart))).isEqualTo(flags);
    assertThat(BatonFlags.parse(flags.baton(hostPart))).isEqualTo(hostPart);
  }

  @Test
  void aLostTransactionsBatonHoldsItsLastOne() {
    String last = "t.k.w.open";
    for (String lost :
        List.of(BatonFlags.lost(last), BatonFlags.lostTo(HashCode.fromLong(-3), last))) {
      assertThat(BatonFlags.in(lost)).matches(it -> it.isLost() && it.hasKeysOff() && !it.isTied());
      assertThat(BatonFlags.original(lost)).isEqualTo(last);
    }
  }
}
