package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the kinds of entry have in common. */
public final class Changes {
  private Changes() {}

  /** Whether the entry leaves a database alive. */
  public static boolean isLiveDatabase(Entry entry) {
    return entry.hasDatabaseCreated()
        || entry.hasDatabaseChanged()
        || entry.hasMoveStarted()
        || entry.hasMoveEnded();
  }

  /** The database that an entry creates, changes, moves or deletes. */
  public static Database database(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_CREATED -> entry.getDatabaseCreated();
      case DATABASE_CHANGED -> entry.getDatabaseChanged();
      case DATABASE_DELETED -> entry.getDatabaseDeleted();
      case MOVE_STARTED -> entry.getMoveStarted();
      case MOVE_ENDED -> entry.getMoveEnded().getDatabase();
      default -> throw new IllegalArgumentException("not a database's entry");
    };
  }

  /** Whether it is about a database that has ever had read regions. */
  public static boolean mentionsReadRegions(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_CREATED, DATABASE_CHANGED, DATABASE_DELETED, MOVE_STARTED ->
          database(entry).getConfiguration().hasReadRegions();
      case OBJECT_RESTORED -> entry.getObjectRestored().getConfiguration().hasReadRegions();
      default -> false;
    };
  }

  /**
   * A branch of format 1 has only its parent's name. If it is older than {@code parent}, it came
   * from an earlier database of that name.
   */
  public static boolean isBranchOf(Database database, Database parent) {
    Seed seed = database.getSeed();
    return seed.getParentId().isEmpty()
        ? database.hasSeed()
            && seed.getParent().equals(parent.getName())
            && database.getCreatedAtMillis() >= parent.getCreatedAtMillis()
        : seed.getParentId().equals(parent.getRoute().getId());
  }

  /** The group that an entry makes or changes, with that entry's sequence number. */
  static Group group(Entry entry) {
    return entry.getGroupCreated().toBuilder().setSequence(entry.getSequence()).build();
  }

  /** The route that an entry brings to its shard, if any. */
  public static @Nullable Route joining(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_CREATED -> entry.getDatabaseCreated().getRoute();
      case MOVE_STARTED -> entry.getMoveStarted().getMovingTo();
      default -> null;
    };
  }

  /** The route that an entry takes from its shard, if any. */
  public static @Nullable Route leaving(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_DELETED -> entry.getRepeat() ? null : entry.getDatabaseDeleted().getRoute();
      case MOVE_ENDED -> entry.getMoveEnded().getVacated();
      default -> null;
    };
  }

  /** The sequence numbers of the routes that all of a shard's entries leave on it. */
  public static Set<Long> liveRoutes(List<Entry> entries) {
    Set<Long> live = new LinkedHashSet<>();
    for (Entry entry : entries) {
      Optional.ofNullable(joining(entry)).ifPresent(route -> live.add(route.getSequence()));
      live.remove(ending(entry).getSequence());
    }
    return live;
  }

  /** The route that an entry leaves dead, whether or not it was before, or else an empty one. */
  public static Route ending(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_DELETED -> entry.getDatabaseDeleted().getRoute();
      case OBJECT_REMOVED -> entry.getObjectRemoved().getRoute();
      default -> entry.getMoveEnded().getVacated();
    };
  }

  /** What an entry does to its shard's digest. Doing it twice undoes it. */
  public static long digestChange(Entry entry) {
    Route route = joining(entry) != null ? joining(entry) : leaving(entry);
    return route == null ? 0 : Digests.of(route);
  }

  /** What an entry does to its shard's number of databases. */
  static int countChange(Entry entry) {
    return (joining(entry) == null ? 0 : 1) - (leaving(entry) == null ? 0 : 1);
  }

  /** The shard of the entries that an entry makes obsolete. */
  static int shardOfObsolete(Entry entry) {
    return entry.getReplacedShard() != 0 ? entry.getReplacedShard() : entry.getShard();
  }

  /** Whether a replay needs the entry only to undo an earlier one, if at all. */
  static boolean leavesNothing(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_DELETED, GROUP_DELETED, OBJECT_RESTORED, OBJECT_REMOVED, REFUSAL -> true;
      case OPENING -> entry.getSequence() > 1 && !entry.getOpening().getPermanent();
      default -> false;
    };
  }
}
