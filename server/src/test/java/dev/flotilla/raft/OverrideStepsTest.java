package dev.flotilla.raft;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.control.placement.Copies;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.raft.Appointment;
import dev.flotilla.wire.raft.Fence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the steps of an override do to the members, also when no further step follows. */
final class OverrideStepsTest {
  private final Rig rig = Rig.ofThree();

  @Test
  void twoSoundMembersElectALeaderAfterAnOverrideIsCalledOff() {
    hangBAndLoseC();
    overrideUntilCalledOff();
    swapBForC();

    assertThat(rig.leader()).as(rig.status("a").getStuckList().toString()).isPresent();
  }

  @Test
  void anHeirThatWasJoiningMayFailTogetherWithTheLeaverInItsSite() {
    Rig sites = new Rig(1, Rig.SMALL, Topologies.fleet(3, 2, 1));
    List<String> members = List.of("site-1-a", "site-2-a", "site-3-a");
    sites.found(SHARD, members.toArray(String[]::new));
    sites.write(3);
    sites.moveTo(SHARD, List.of("site-3-b", "site-1-a", "site-2-a"));
    sites
        .placement(SHARD)
        .addAllWantedMembers(List.copyOf(sites.placement(SHARD).getMembersList()))
        .clearMembers()
        .addAllMembers(members);
    members.forEach(node -> sites.machine(node).crash());
    members.forEach(sites::restartEmpty);
    sites.runSeconds(5);

    sites.override(SHARD, Shards.holders(sites.placement(SHARD).build()));
    sites.machine("site-3-a").crash();
    // The stayers get the state, and nothing of the leaver's removal.
    sites
        .world
        .network()
        .dropIf(it ->
            Rig.carries(
                it,
                message ->
                    message.getAppend().getEntriesList().stream()
                        .map(dev.flotilla.raft.log.Entry::new)
                        .anyMatch(entry ->
                            entry.isMembership() && entry.membership().getVotersCount() == 3)));
    sites.world.runUntil(() ->
        Stream.of("site-1-a", "site-2-a")
            .allMatch(node -> sites.replica(node).getRole().equals("follower")));
    assertThat(sites.replica("site-1-a").getMembersList()).hasSize(4);
    sites.machine("site-3-b").crash();
    sites.loseNoMessages();

    assertThat(sites.tally(sites.awaitLeader()).count()).isEqualTo(3);
  }

  @Test
  void theyDoIfThereWasNoOverride() {
    hangBAndLoseC();
    rig.runSeconds(35);
    swapBForC();

    assertServesEveryWrite();
  }

  @Test
  void theyDoIfTheOverrideIsRepeated() {
    hangBAndLoseC();
    overrideUntilCalledOff();
    swapBForC();

    rig.override(SHARD, List.of("a", "c"));

    assertServesEveryWrite();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverrideThatIsCalledOffDoesNotMakeAnOldDiskCount(boolean restarts) {
    leaveOnlyAOnADiskThatItHadLeft();
    overrideUntilCalledOff();
    overrideUntilCalledOff();
    if (restarts) {
      rig.machine("a").restart();
    }

    rig.machine("c").restart();
    rig.runSeconds(20);

    assertThat(rig.leader()).isEmpty();
  }

  @Test
  void norDoesAFence() {
    leaveOnlyAOnADiskThatItHadLeft();
    Fence fence = Fence.newBuilder().setShard(SHARD).setEra(1).build();
    rig.world.await(
        rig.world.context("a").network().call("a", ReplicaCalls.FENCE, fence, Rig.CALL_TIMEOUT));

    rig.machine("a").restart();
    rig.machine("c").restart();
    rig.runSeconds(20);

    assertThat(rig.leader()).isEmpty();
  }

  @Test
  void membersThatHearOfAnEraElectNobodyUntilOneIsAppointed() {
    rig.driver("c").enterEra(SHARD, 1);
    rig.runSeconds(20);
    assertThat(rig.leader()).isEmpty();

    rig.override(SHARD, List.of("a", "b"));

    assertServesEveryWrite();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateAppointmentDoesNothing(boolean onAnotherDisk) {
    rig.machine("c").crash();
    rig.reboot("a");
    rig.runSeconds(5);
    rig.world
        .network()
        .deliverLate(
            it -> it.body() instanceof Appointment ? Duration.ofSeconds(5) : Duration.ZERO);
    List<Appointment> orders = new ArrayList<>();
    rig.world
        .network()
        .observe(it -> {
          if (it.body() instanceof Appointment order) {
            orders.add(order);
          }
        });
    Copies copies = rig.survey(SHARD, List.of("a", "b"));
    rig.steps("d").carryOut(rig.publish(copies), copies);
    rig.world.runUntil(() -> !orders.isEmpty());
    rig.world.network().deliverLate(_ -> Duration.ZERO);
    Appointment order = orders.getFirst();

    if (onAnotherDisk) {
      rig.reboot(order.getHeir());
    } else {
      rig.driver(order.getHeir()).enterEra(SHARD, Integer.MAX_VALUE);
    }

    var answer =
        rig.world
            .context("d")
            .network()
            .call(order.getHeir(), ReplicaCalls.APPOINT, order, Rig.CALL_TIMEOUT);
    assertThat(rig.world.awaitFailure(answer)).hasMessageContaining("since it was fenced");
    rig.runSeconds(20);
    assertThat(rig.leader()).isEmpty();
  }

  @Test
  void itGoesOnFromACopyOfBeforeTwoMembersWereReplaced() {
    overrideFromCopyOfBefore(List.of("a", "d", "e"));

    assertThat(rig.leader()).as(rig.status("a").getStuckList().toString()).isPresent();
  }

  @Test
  void itGoesOnFromACopyOfBeforeOneMemberWasReplaced() {
    overrideFromCopyOfBefore(List.of("a", "b", "d"));

    assertServesEveryWrite();
  }

  private void leaveOnlyAOnADiskThatItHadLeft() {
    rig.machine("a").crash();
    Runnable moveBack = rig.machine("a").disk().moveElsewhere();
    rig.machine("a").restart();
    rig.runSeconds(5);
    rig.loseMessagesOf("c");
    rig.write(5);
    List.of("a", "b", "c").forEach(node -> rig.machine(node).crash());
    rig.loseNoMessages();
    moveBack.run();
    rig.machine("a").restart();
  }

  private void hangBAndLoseC() {
    rig.machine("b").disk().setSyncTime(Duration.ofMinutes(10));
    rig.driver("b").watchDisk(() -> true);
    rig.machine("c").crash();
    rig.machine("a").restart();
    rig.runSeconds(14);
    assertThat(rig.leader()).isEmpty();
  }

  private void overrideUntilCalledOff() {
    assertThatThrownBy(() -> rig.override(SHARD, List.of("a", "b")))
        .hasMessageContaining("too few of its members");
    rig.runSeconds(35);
  }

  private void swapBForC() {
    rig.machine("b").crash();
    rig.machine("c").restart();
    rig.runSeconds(40);
  }

  private void overrideFromCopyOfBefore(List<String> members) {
    Image old = rig.machine("a").disk().copy();
    rig.moveTo(SHARD, members);
    rig.runSeconds(10);
    members.forEach(node -> rig.machine(node).crash());
    members.forEach(node -> rig.machine(node).disk().wipe());
    rig.machine("a").disk().restore(old);
    members.forEach(node -> rig.machine(node).restart());
    rig.runSeconds(14);
    rig.override(SHARD, members);
    rig.runSeconds(30);
  }

  private void assertServesEveryWrite() {
    assertThat(rig.world.await(rig.tally(rig.awaitLeader()).read())).isEqualTo(3);
  }
}
