package dev.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.wire.catalog.Group;
import org.junit.jupiter.api.Test;

/** Usage tells a group from an earlier one of its name by where in the catalog it began. */
class ReachesTest {
  private static final long EARLIER_GROUPS_DATABASE = 5;

  private final Group.Builder fromLevel5 = Group.newBuilder().setName("apps").setSequence(10);

  @Test
  void aGroupsReachLeavesOutAnEarlierGroupsDatabases() {
    assertThat(Reaches.of(fromLevel5.build()).getGroupBorn())
        .isGreaterThan(EARLIER_GROUPS_DATABASE);
  }

  @Test
  @ExpectedToFail("where the reach begins")
  void alsoOnceItsTokensHaveBeenRotated() {
    Group rotated = fromLevel5.setTokenGeneration(1).setSequence(20).build();

    assertThat(Reaches.of(rotated).getGroupBorn())
        .as("where the reach begins")
        .isGreaterThan(EARLIER_GROUPS_DATABASE);
  }
}
