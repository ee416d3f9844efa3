package dev.flotilla.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Tables;
import java.util.ArrayList;
import java.util.List;

/**
 * The incarnations that a store has had, in order, each with its last point. By them a mark knows a
 * disk again that has run on another machine, or while the second mark could not be saved.
 */
final class DiskLineage {
  private static final byte[] KEY = "lineage".getBytes(UTF_8);

  /** The earliest are forgotten. */
  private static final int MAX_POINTS = 1 << 10;

  private DiskLineage() {}

  /** Of a store that has reached this point. */
  static List<SyncPoint> of(Tables tables, SyncPoint reached) {
    byte[] stored = tables.get(Space.STORE, KEY);
    List<SyncPoint> points = new ArrayList<>(stored == null ? List.of() : SyncPoint.allOf(stored));
    points.removeIf(point -> point.incarnation() == reached.incarnation());
    points.add(reached);
    return points.subList(Math.max(0, points.size() - MAX_POINTS), points.size());
  }

  /** Call it before a new incarnation's first write. It waits for the disk. */
  static void save(Tables tables, List<SyncPoint> points) {
    tables.write(new Batch().put(Space.STORE, KEY, SyncPoint.bytesOf(points)));
    tables.flush();
  }
}
