package dev.flotilla.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A node's site is the first letter of its name. */
final class MembershipsTest {
  private static final List<String> NODES = List.of("a1", "a2", "b1", "b2", "c1", "c2", "d1");

  private final Random random = new Random(1);
  private Membership now = Membership.newBuilder().addAllVoters(List.of("a1", "b1", "c1")).build();

  @Test
  void everyQuorumMeetsEveryQuorumOfTheNextStep() {
    for (int i = 0; i < 20_000; i++) {
      if (i % 5 == 0) {
        retarget(shuffled(NODES).subList(0, random.nextInt(4) == 0 ? random.nextInt(2, 6) : 3));
      }
      String leader = shuffled(now.getVotersList()).getFirst();
      Set<String> silent = Set.copyOf(shuffled(NODES).subList(0, random.nextInt(3)));
      List<Set<String>> before = quorums();
      step(leader, node -> !node.equals(leader) && silent.contains(node));

      for (Set<String> quorum : quorums()) {
        assertThat(before).noneMatch(earlier -> Collections.disjoint(earlier, quorum));
      }
    }
  }

  @Test
  void noStepBetweenPlacesInThreeSitesNeedsOneSite() {
    for (int i = 0; i < 500; i++) {
      List<String> target = new ArrayList<>();
      for (String node : shuffled(NODES)) {
        if (target.size() < 3 && target.stream().noneMatch(it -> sharesSite(it, node))) {
          target.add(node);
        }
      }
      retarget(target);
      for (int steps = 0; steps < 100 && !Memberships.isAtRest(now); steps++) {
        step(shuffled(now.getVotersList()).getFirst(), _ -> false);

        assertThat(NODES)
            .as("%s", now)
            .allMatch(lost -> Memberships.isQuorum(now, node -> !sharesSite(node, lost)));
      }
      assertThat(now.getVotersList()).containsExactlyInAnyOrderElementsOf(target);
    }
  }

  @Test
  void aNomineeThatFallsBehindKeepsNoOtherLearnerFromItsVote() {
    now = Membership.newBuilder().addAllVoters(List.of("a1", "b1")).setNominee("c1").build();
    retarget(List.of("d1", "b1", "c1"));
    for (int i = 0; i < 5; i++) {
      now =
          Memberships.nextStep(
                  now, "a1", it -> !it.equals("c1"), _ -> false, _ -> false, (_, _) -> false)
              .orElse(now);
    }

    assertThat(now.getVotersList()).containsExactly("a1", "b1", "d1");
  }

  private void retarget(List<String> target) {
    now = Memberships.retargeted(now, ChangeMembers.newBuilder().addAllMembers(target).build());
  }

  private void step(String leader, Predicate<String> isSilent) {
    Optional<Membership> next =
        Memberships.nextStep(
            now, leader, isSilent.negate(), isSilent, isSilent, MembershipsTest::sharesSite);
    now = next.orElse(now);
  }

  private List<Set<String>> quorums() {
    return Sets.powerSet(Set.copyOf(now.getVotersList())).stream()
        .filter(nodes -> Memberships.isQuorum(now, nodes::contains))
        .toList();
  }

  private List<String> shuffled(List<String> nodes) {
    List<String> copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }

  private static boolean sharesSite(String one, String other) {
    return one.charAt(0) == other.charAt(0);
  }
}
