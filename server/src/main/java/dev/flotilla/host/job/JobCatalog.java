package dev.flotilla.host.job;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.Selection;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a job's targets at a routing replica, which needs no central region. */
record JobCatalog(RoutingClient routing) {
  private static final int PAGE = 1_000;

  /** A driver keeps each target that is left in memory. */
  private static final int MAX_TARGETS = 200_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Gives the selected databases to {@code sink} a page at a time, in order of name. */
  CompletableFuture<Void> select(
      long account, Selection selection, Function<JobTargets, CompletableFuture<Void>> sink) {
    return unpinnedGroups(account)
        .thenApply(unpinned -> new Walk(selection, unpinned))
        .thenCompose(walk ->
            Futures.whileTrue(
                    () -> walk.from != null,
                    () ->
                        list(account, requireNonNull(walk.from), PAGE)
                            .thenApply(walk::take)
                            .thenCompose(
                                page -> walk.logged.thenRun(() -> walk.logged = sink.apply(page))))
                .thenCompose(_ -> walk.logged));
  }

  /** Their ids. A group that is made just after this therefore counts as pinned, which is safe. */
  private CompletableFuture<Set<String>> unpinnedGroups(long account) {
    AccountQuery query = AccountQuery.newBuilder().setId(account).setAfterRound(true).build();
    return Futures.unavailableIfLost(routing.call(RoutingCalls.ACCOUNT, query, TIMEOUT))
        .thenApply(view ->
            view.getGroupsList().stream()
                .filter(group -> group.getLocation().isEmpty())
                .map(Group::getId)
                .collect(Collectors.toSet()));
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
    return list(account, justBefore(target.getName()), 1)
        .thenApply(page ->
            page.getDatabasesList().stream()
                .map(Database::getRoute)
                .filter(route -> route.getId().equals(target.getRoute().getId()))
                .map(route -> target.toBuilder().setRoute(route).setMoved(true).build())
                .findFirst()
                .orElseGet(() -> JobPipeline.deleted(target)))
        .exceptionally(_ -> target);
  }

  private CompletableFuture<DatabasePage> list(long account, String afterName, int limit) {
    ListDatabases query =
        ListDatabases.newBuilder()
            .setAccount(account)
            .setAfterName(afterName)
            .setLimit(limit)
            .build();
    return Futures.unavailableIfLost(routing.call(RoutingCalls.LIST, query, TIMEOUT));
  }

  /**
   * Text that sorts after every name below {@code name}. Names have no character above the tilde.
   */
  private static String justBefore(String name) {
    int last = name.length() - 1;
    return name.isEmpty() ? "" : name.substring(0, last) + (char) (name.charAt(last) - 1) + '~';
  }

  private static final class Walk {
    private final Selection selection;
    private final NavigableSet<String> names;
    private final Set<String> unpinnedGroups;
    private int count;

    /** The name after which the next page starts, or null at the end. */
    @Nullable String from;

    /** The last page goes to the log while the next is being listed. */
    CompletableFuture<Void> logged = completedFuture(null);

    Walk(Selection selection, Set<String> unpinnedGroups) {
      this.unpinnedGroups = unpinnedGroups;
      this.selection = selection;
      this.names = new TreeSet<>(selection.getNamesList());
      this.from = nextAfter(justBefore(selection.getPrefix()));
    }

    JobTargets take(DatabasePage page) {
      JobTargets.Builder found = JobTargets.newBuilder();
      String last = "";
      for (Database database : page.getDatabasesList()) {
        last = database.getName();
        if (isSelected(database)) {
          found
              .addTargetsBuilder()
              .setIndex(count++)
              .setName(last)
              .setRoute(database.getRoute())
              .setPinned(!unpinnedGroups.contains(database.getGroupId()));
        }
      }
      if (count > MAX_TARGETS) {
        throw Code.BAD_REQUEST.because(
            "a job may have at most %s databases; select fewer".formatted(MAX_TARGETS));
      }
      from = page.getMore() && last.startsWith(selection.getPrefix()) ? nextAfter(last) : null;
      return found.build();
    }

    private @Nullable String nextAfter(String name) {
      if (!selection.getByName()) {
        return name;
      }
      String next = names.higher(name);
      return next == null ? null : justBefore(next);
    }

    private boolean isSelected(Database database) {
      return database.getName().startsWith(selection.getPrefix())
          && (selection.getGroup().isEmpty() || selection.getGroup().equals(database.getGroup()))
          && (!selection.getByName() || names.contains(database.getName()));
    }
  }
}
