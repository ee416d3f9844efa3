package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.TargetListing;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.Selection;
import dev.flotilla.wire.job.TargetPage;
import dev.flotilla.wire.job.TargetsQuery;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.ListDatabases;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds a job's targets at a routing replica, which needs no central region. */
record JobCatalog(RoutingClient routing) {
  /** A driver may have to keep each target that is left in memory. */
  private static final int MAX_TARGETS = 200_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Gives the selected databases to {@code sink} a page at a time, in order of name. */
  CompletableFuture<Void> select(
      long account, Selection selection, Function<TargetPage, CompletableFuture<Void>> sink) {
    TargetsQuery.Builder query =
        TargetsQuery.newBuilder().setAccount(account).setSelection(selection);
    return unpinnedGroups(account)
        .thenApply(unpinned -> new Walk(query.addAllUnpinnedGroups(unpinned)))
        .thenCompose(walk ->
            Futures.whileTrue(
                    () -> walk.hasMore,
                    () ->
                        ask(RoutingCalls.TARGETS, walk.query.build())
                            .thenApply(walk::pass)
                            .thenCompose(
                                page -> walk.logged.thenRun(() -> walk.logged = sink.apply(page))))
                .thenCompose(_ -> walk.logged));
  }

  /**
   * The groups' ids. A group that is made just after this therefore counts as pinned, which is
   * safe.
   */
  private CompletableFuture<List<String>> unpinnedGroups(long account) {
    AccountQuery query = AccountQuery.newBuilder().setId(account).setAfterRound(true).build();
    return ask(RoutingCalls.ACCOUNT, query)
        .thenApply(view ->
            view.getGroupsList().stream()
                .filter(group -> group.getLocation().isEmpty())
                .map(Group::getId)
                .toList());
  }

  /** A shard's outcomes, with the catalog's word on those that the shard has left to it. */
  CompletableFuture<List<JobTarget>> locate(long account, List<JobTarget> outcomes) {
    var each =
        outcomes.stream()
            .map(it ->
                it.getAskCatalog()
                    ? locate(account, it.toBuilder().clearAskCatalog().build())
                    : completedFuture(it))
            .toList();
    return Futures.all(each).thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  /** The target at the route that the catalog now has for it, or else as deleted. */
  private CompletableFuture<JobTarget> locate(long account, JobTarget target) {
    ListDatabases query =
        ListDatabases.newBuilder()
            .setAccount(account)
            .setAfterName(TargetListing.justBefore(target.getName()))
            .setLimit(1)
            .build();
    return ask(RoutingCalls.LIST, query)
        .thenApply(page ->
            page.getDatabasesList().stream()
                .map(Database::getRoute)
                .filter(route -> route.getId().equals(target.getRoute().getId()))
                .map(route -> target.toBuilder().setRoute(route).setMoved(true).build())
                .findFirst()
                .orElseGet(() -> JobPipeline.deleted(target)))
        .exceptionally(_ -> target);
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> ask(
      Method<Q, A> method, Q query) {
    return Futures.unavailableIfLost(routing.call(method, query, TIMEOUT));
  }

  private static final class Walk {
    final TargetsQuery.Builder query;
    boolean hasMore = true;

    /** The last page goes to the log while the next is being listed. */
    CompletableFuture<Void> logged = completedFuture(null);

    Walk(TargetsQuery.Builder query) {
      this.query = query;
    }

    TargetPage pass(TargetPage page) {
      query.setFirstIndex(query.getFirstIndex() + page.getCount()).setAfterName(page.getNext());
      hasMore = !page.getNext().isEmpty();
      if (query.getFirstIndex() > MAX_TARGETS) {
        throw Code.BAD_REQUEST.because(
            "a job may have at most %s databases; select fewer".formatted(MAX_TARGETS));
      }
      return page;
    }
  }
}
