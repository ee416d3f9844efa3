package dev.flotilla.host.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.pages.ClockDoubt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The format in which a host kept its clock doubts below level 6, where no shard's log could hold
 * them.
 */
final class LevelFiveDoubts {
  private static final byte[] KEY = "wrong_clocks".getBytes(UTF_8);

  private LevelFiveDoubts() {}

  static ClockDoubts read(Store store) {
    byte[] saved = store.get(Space.STORE, KEY);
    List<ClockDoubt> spans = new ArrayList<>();
    for (var bytes = ByteBuffer.wrap(saved == null ? new byte[0] : saved); bytes.hasRemaining(); ) {
      spans.add(ClockDoubts.span(bytes.getLong(), bytes.getLong(), bytes.getLong()));
    }
    return ClockDoubts.NONE.with(spans);
  }
}
