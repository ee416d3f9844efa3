package dev.flotilla.routing;

import com.google.common.collect.Comparators;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.Selection;
import dev.flotilla.wire.job.TargetPage;
import dev.flotilla.wire.job.TargetsQuery;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** One page of the databases that a job selects, in order of name. */
public final class TargetListing {
  private final TargetsQuery query;
  private final Selection selection;
  private final NavigableSet<String> names;

  TargetListing(TargetsQuery query) {
    this.query = query;
    this.selection = query.getSelection();
    this.names = new TreeSet<>(selection.getNamesList());
  }

  /**
   * Text that sorts after every name below {@code name}. Names have no character above the tilde.
   */
  public static String justBefore(String name) {
    int last = name.length() - 1;
    return name.isEmpty() ? "" : name.substring(0, last) + (char) (name.charAt(last) - 1) + '~';
  }

  CompletableFuture<TargetPage> from(Listings listings) {
    String after = Comparators.max(query.getAfterName(), justBefore(selection.getPrefix()));
    String nextName = names.higher(after);
    ListDatabases list =
        ListDatabases.newBuilder()
            .setReach(selection.getReach())
            .setAccount(query.getAccount())
            .setAfterName(nextName == null ? after : justBefore(nextName))
            .build();
    return listings.databases(list).thenApply(this::select);
  }

  private TargetPage select(DatabasePage listed) {
    Set<String> unpinnedGroups = Set.copyOf(query.getUnpinnedGroupsList());
    JobTargets.Builder found = JobTargets.newBuilder();
    TargetPage.Builder page = TargetPage.newBuilder();
    String last = "";
    for (Database database : listed.getDatabasesList()) {
      last = database.getName();
      if (isSelected(database)) {
        page.setLastName(last);
        found.addTargets(
            JobTarget.newBuilder()
                .setIndex(query.getFirstIndex() + found.getTargetsCount())
                .setName(last)
                .setRoute(database.getRoute())
                .setPinned(!unpinnedGroups.contains(database.getGroupId())));
      }
    }
    if (listed.getMore() && maySelectAfter(last)) {
      page.setNext(last);
    }
    return page.setCount(found.getTargetsCount()).setTargets(found.build().toByteString()).build();
  }

  private boolean maySelectAfter(String name) {
    return name.startsWith(selection.getPrefix())
        && (!selection.getByName() || names.higher(name) != null);
  }

  private boolean isSelected(Database database) {
    return database.getName().startsWith(selection.getPrefix())
        && (selection.getGroup().isEmpty() || selection.getGroup().equals(database.getGroup()))
        && (!selection.getByName() || names.contains(database.getName()));
  }
}
