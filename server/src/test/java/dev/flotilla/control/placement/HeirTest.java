package dev.flotilla.control.placement;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.wire.catalog.PendingOverride;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which nodes an override can do without. */
class HeirTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final Placement AT_REST = Placement.newBuilder().addAllMembers(MEMBERS).build();
  private static final Copy EMPTY = Copy.newBuilder().setEmpty(true).build();

  private final PendingOverride onAllThree =
      new Copies(AT_REST, Map.of("a", upTo(5), "b", upTo(5), "c", upTo(5))).consent();

  /** Since the order, a and c may have committed entry 7, and c has then lost its disk. */
  @Test
  void itWaitsForANodeThatTheOperatorCountedOn() {
    Copies later = new Copies(AT_REST, Map.of("b", upTo(6), "c", EMPTY));

    assertThatThrownBy(() -> later.heir(onAllThree)).hasMessageContaining("start a");
    assertThat(later.heir(later.consent())).isEqualTo("b");
  }

  @Test
  void itWaitsForOneWhoseDiskHasHungSince() {
    Copy hung = upTo(7).toBuilder().setDiskHung(true).build();
    Copies later = new Copies(AT_REST, Map.of("a", hung, "b", upTo(6), "c", EMPTY));

    assertThatThrownBy(() -> later.heir(onAllThree)).hasMessageContaining("stop a");
  }

  @Test
  void itGoesOnWithoutThatNodeIfTheOthersHaveLostNothing() {
    Copies later = new Copies(AT_REST, Map.of("b", upTo(6), "c", upTo(7)));

    assertThat(later.heir(onAllThree)).isEqualTo("c");
  }

  /** Without c and d, both lists have a majority. But c, d and e may be the voters by now. */
  @Test
  void itLeavesNoTwoNodesOfAMovingShardUnfenced() {
    Placement moving =
        AT_REST.toBuilder()
            .addAllMembers(List.of("d", "e"))
            .addAllWantedMembers(List.of("d", "e", "f"))
            .build();

    assertThatThrownBy(equalCopies(moving, "a", "b", "e", "f")::requireEnough)
        .hasMessageContaining("start c and d");
    Copies enough = equalCopies(moving, "a", "b", "c", "e", "f");
    assertThat(enough.heir(enough.consent())).isEqualTo("a");
  }

  private static Copies equalCopies(Placement placement, String... nodes) {
    return new Copies(placement, Stream.of(nodes).collect(toMap(node -> node, _ -> upTo(5))));
  }

  private static Copy upTo(long index) {
    Membership all = Membership.newBuilder().addAllVoters(MEMBERS).addAllTarget(MEMBERS).build();
    return Copy.newBuilder()
        .setCondition(Condition.SOUND)
        .setTakesPart(true)
        .setLast(Position.newBuilder().setTerm(2).setIndex(index))
        .setCommitted(all)
        .setLatest(all)
        .build();
  }
}
