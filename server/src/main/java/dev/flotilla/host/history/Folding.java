package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.FoldSearch;
import dev.flotilla.host.state.HourlyUsage;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Fold;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the deleted databases whose usage a shard keeps one by one, on its leader. It goes by
 * their number, so an account that deletes few can look each of them up for over a year.
 */
public final class Folding {
  /** A shard keeps as much as this many accounts may. More accounts share that evenly. */
  private static final int FULL_SHARES = 1_000;

  /** A pass is due once the stays have grown by one part in so many, which bounds its cost. */
  private static final int GROWTH_DIVISOR = 4;

  private final NodeContext context;
  private final ShardLeader leader;

  /** As of the last pass. */
  private int accounts;

  private long deletesUntilDue;

  Folding(NodeContext context, ShardLeader leader) {
    this.context = context;
    this.leader = leader;
  }

  void onDeleted() {
    deletesUntilDue--;
  }

  CompletableFuture<Void> runIfDue() {
    if (deletesUntilDue > 0
        || leader.state().summary().getFormat() < HourlyUsage.FORMAT_WITH_FOLDS) {
      return completedFuture(null);
    }
    deletesUntilDue = 0;
    long kept =
        (long) context.limits().deletedDatabases() * FULL_SHARES / Math.max(FULL_SHARES, accounts);
    return run(new FoldSearch(context.store(), leader.shard(), kept));
  }

  private CompletableFuture<Void> run(FoldSearch search) {
    if (search.isOver()) {
      planNext(search);
      return completedFuture(null);
    }
    return context.offload(search::step).thenCompose(this::log).thenCompose(_ -> run(search));
  }

  private CompletableFuture<Void> log(Fold fold) {
    leader.checkLeading();
    return fold.getItemsCount() == 0
        ? completedFuture(null)
        : leader.propose(DataCommand.newBuilder().setFold(fold));
  }

  private void planNext(FoldSearch last) {
    accounts = last.accounts();
    deletesUntilDue +=
        Math.ceilDiv(Math.max(context.limits().deletedDatabases(), last.left()), GROWTH_DIVISOR);
  }
}
