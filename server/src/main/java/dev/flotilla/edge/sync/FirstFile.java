package dev.flotilla.edge.sync;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.sync.SyncPlan;

/** The SQLite file with which a libSQL replica starts. */
public final class FirstFile extends PlannedPages {
  public FirstFile(SyncPlan plan, Pieces pages) {
    super(plan, pages);
  }

  @Override
  void encode(int number, byte[] page, boolean isLast, Buffer out) {
    out.put(page);
  }
}
