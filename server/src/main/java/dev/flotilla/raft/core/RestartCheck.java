package dev.flotilla.raft.core;

import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.wire.raft.MemberStatus;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Probe;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * What a replica must hear after a restart, although its machine's mark vouches for its disk.
 *
 * <p>Its node may have run on another machine meanwhile, and taken part in an override there. With
 * the one member that an override can do without, it would take the old era up again. So it gives
 * no vote or acknowledgement until it has heard from every other voter, one of which would know of
 * the override, or else from the catalog.
 */
final class RestartCheck {
  private static final int PROBE_TICKS = 2;

  private final Raft raft;
  private final long nonce;
  private final CatalogQuestion catalog;
  private final Set<String> awaited = new LinkedHashSet<>();
  private int ticks;

  RestartCheck(Raft raft) {
    this.raft = raft;
    this.nonce = raft.node.random().nextLong() | 1;
    this.catalog = new CatalogQuestion(raft);
    Membership members = raft.log.membership();
    awaited.addAll(members.getVotersList());
    awaited.addAll(Healing.eraWitnesses(members, raft.node.name()));
    awaited.remove(raft.node.name());
    probe();
  }

  boolean isOpen() {
    return !awaited.isEmpty();
  }

  void end() {
    awaited.clear();
  }

  /** The catalog is asked only once the members have had a moment to answer. */
  void tick() {
    if (isOpen() && ++ticks % PROBE_TICKS == 0) {
      probe();
    }
    if (isOpen() && ticks >= PROBE_TICKS) {
      catalog.poll().ifPresent(this::onCatalogAnswered);
    }
  }

  void onStatus(String from, long term, MemberStatus status) {
    if (status.getNonce() == nonce && status.hasLast() && awaited.remove(from)) {
      raft.enterEra(HardState.era(term));
    }
  }

  String stuck() {
    return "waits to hear from %s, or from enough routing replicas, because this node has restarted"
        .formatted(String.join(" and ", awaited));
  }

  private void onCatalogAnswered(Membership settled) {
    end();
    if (Memberships.isNewer(settled, raft.log.committedMembership())) {
      raft.onMembersTold(
          "",
          MemberStatus.newBuilder()
              .setCommitted(settled)
              .putAllLives(settled.getLivesMap())
              .build());
    }
  }

  private void probe() {
    Probe probe =
        Probe.newBuilder().setNonce(nonce).setCommitted(raft.log.committedMembership()).build();
    awaited.forEach(node -> raft.send(node, raft.message().setProbe(probe)));
  }
}
