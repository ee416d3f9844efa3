package dev.flotilla.host;

import dev.flotilla.host.state.ShardState;
import dev.flotilla.host.state.Totals;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.ObjectRecord;

/** For tests that change a shard's state by hand. */
interface DeafListener extends ShardState.Listener {
  @Override
  default void onTotal(Totals.Running total) {}

  @Override
  default void onCommit(long account, CommitEntry commit) {}

  @Override
  default void onChanged(Database changed) {}

  @Override
  default void onDeleted(ObjectRecord last) {}

  @Override
  default void onRejected(CommitEntry commit) {}

  @Override
  default void onGarbage() {}
}
