package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Reach;

/** Says what lies within a {@link Reach}. A group is known by its id, since names are reused. */
public final class Reaches {
  /** All of an account's databases. */
  public static final Reach WHOLE = Reach.getDefaultInstance();

  private Reaches() {}

  public static Reach of(Group group) {
    return Reach.newBuilder().setGroup(group.getName()).setGroupId(group.getId()).build();
  }

  public static boolean isWhole(Reach reach) {
    return !hasGroup(reach) && reach.getPrefix().isEmpty();
  }

  public static boolean hasGroup(Reach reach) {
    return !reach.getGroup().isEmpty();
  }

  public static boolean covers(Reach reach, Database database) {
    return covers(reach, database.getName(), database.getGroup(), database.getGroupId());
  }

  public static boolean covers(Reach reach, String name, String group, String groupId) {
    return name.startsWith(reach.getPrefix()) && admits(reach, group, groupId);
  }

  public static boolean covers(Reach outer, Reach inner) {
    return covers(outer, inner.getPrefix(), inner.getGroup(), inner.getGroupId());
  }

  /** Whether a database of this group can be within the reach. */
  public static boolean admits(Reach reach, Group group) {
    return admits(reach, group.getName(), group.getId());
  }

  private static boolean admits(Reach reach, String group, String groupId) {
    return !hasGroup(reach)
        || (reach.getGroup().equals(group) && reach.getGroupId().equals(groupId));
  }

  /** Whether a branch's source was within the reach too. */
  public static boolean coversParent(Reach reach, Database branch) {
    return branch.getSeed().getParent().startsWith(reach.getPrefix())
        && (!hasGroup(reach) || branch.getSeed().getParentInGroup());
  }
}
