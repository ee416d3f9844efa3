package dev.flotilla.backup.restore;

import com.google.common.collect.Maps;
import dev.flotilla.wire.catalog.Entry;
import java.util.List;
import java.util.Map;

/** Which entries of a lost fleet's catalog count in the fleet that is restored from it. */
public record CatalogCut(long lastEntry, Map<String, UndoneMove> undone) {
  /** For a fleet's own backup. */
  static final CatalogCut NONE = new CatalogCut(Long.MAX_VALUE, Map.of());

  public CatalogCut(long lastEntry, List<UndoneMove> undone) {
    this(lastEntry, Maps.uniqueIndex(undone, UndoneMove::database));
  }

  boolean undoes(Entry entry) {
    UndoneMove move = undone.get(UndoneMove.subjectOf(entry));
    return move != null && entry.getSequence() >= move.started();
  }

  /** The latest feed cursor at which a shard's snapshot has all that the shard is to keep. */
  public long lastCursorOf(int shard) {
    return undone.values().stream()
        .filter(move -> move.source() == shard)
        .mapToLong(move -> move.ended() - 1)
        .reduce(lastEntry, Math::min);
  }
}
