package dev.flotilla.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeleteCeilingTest {
  private static final long UPKEEP = -1;

  private final CommitEntry restricted = writer().endRestricted(1);

  @Test
  void theFirstRestrictedCommitSetsItAndTheFirstFreeOneClearsIt() {
    assertThat(DeleteCeiling.after(restricted, 0, 1_000)).isEqualTo(1_064);
    assertThat(DeleteCeiling.after(restricted, 1_064, 1_064)).isEqualTo(1_064);
    assertThat(DeleteCeiling.after(restricted, 1_064, 10)).isEqualTo(1_064);
    assertThat(DeleteCeiling.after(writer().end(1), 1_064, 1_064)).isZero();
  }

  @Test
  void aRestoreOrUpkeepGivesNoNewAllowanceUnlessItPassesTheCeiling() {
    CommitEntry restore = writer().end(1).asRestoreOf(List.of());

    assertThat(DeleteCeiling.after(restore, 1_064, 1_064)).isEqualTo(1_064);
    assertThat(DeleteCeiling.after(writer().end(UPKEEP), 1_064, 1_064)).isEqualTo(1_064);
    assertThat(DeleteCeiling.inForce(1_064, 2_000)).isEqualTo(2_064);
  }

  /** Ending a commit leaves a writer ready for one with no pages. */
  private static CommitWriter writer() {
    CommitWriter writer = new CommitWriter();
    var _ = writer.end(0);
    return writer;
  }
}
