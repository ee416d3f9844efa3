package dev.flotilla.host.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The spans of time in which this host's shards dated commits wrongly, as other nodes' clocks have
 * shown. They are kept on its disk. Use it on the loop only.
 */
final class WrongSpells {
  private static final byte[] KEY = "wrong_clocks".getBytes(UTF_8);

  /** Past this, the oldest two count as one. */
  private static final int MAX_SPELLS = 64;

  private record Spell(long fromMillis, long untilMillis, long errorMillis) {
    static final int BYTES = 3 * Long.BYTES;

    Spell with(Spell other) {
      return new Spell(
          Math.min(fromMillis, other.fromMillis),
          Math.max(untilMillis, other.untilMillis),
          Math.max(errorMillis, other.errorMillis));
    }
  }

  private final NodeContext context;
  private final Deque<Spell> spells = new ArrayDeque<>();

  WrongSpells(NodeContext context) {
    this.context = context;
    byte[] saved = context.store().get(Space.STORE, KEY);
    ByteBuffer bytes = ByteBuffer.wrap(saved == null ? new byte[0] : saved);
    while (bytes.hasRemaining()) {
      spells.add(new Spell(bytes.getLong(), bytes.getLong(), bytes.getLong()));
    }
  }

  void add(long fromMillis, long untilMillis, long errorMillis) {
    spells.add(new Spell(fromMillis, untilMillis, errorMillis));
    if (spells.size() > MAX_SPELLS) {
      spells.addFirst(spells.removeFirst().with(spells.removeFirst()));
    }
    ByteBuffer bytes = ByteBuffer.allocate(spells.size() * Spell.BYTES);
    spells.forEach(
        it -> bytes.putLong(it.fromMillis).putLong(it.untilMillis).putLong(it.errorMillis));
    context.store().write(new Batch().put(Space.STORE, KEY, bytes.array()));
    context.store().sync();
  }

  /** How far off the dates around a time may be, or 0. */
  long errorMillisAt(long millis) {
    return spells.stream()
        .filter(it -> it.fromMillis <= millis && millis <= it.untilMillis)
        .mapToLong(Spell::errorMillis)
        .max()
        .orElse(0);
  }
}
