package dev.flotilla.control;

import dev.flotilla.control.placement.SitePolls;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.routing.Gateways;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.raft.Sighting;
import dev.flotilla.wire.raft.Stamp;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers how far each shard has come, on a disk that is not the shard's, so that a shard whose
 * own disks have gone back is found out.
 *
 * <p>Every control node is a witness by itself. It needs no sequencer, no central store and no
 * other witness. A sighting names a committed entry, so an old one is still true, and a witness
 * with an old or empty disk can only miss a loss. It cannot invent one.
 *
 * <p>A sighting is replaced only by one that descends from it, or is of a later era. Within one
 * leader's term the index shows that. Otherwise the leader is asked, and its shard halts if it
 * lacks the entry.
 */
final class Witness {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

  /** The answers of several sites share a write and a sync. */
  private static final Duration SAVE_DELAY = Duration.ofMillis(100);

  private static final char TAG = 'W';

  private final NodeContext context;
  private final SitePolls polls;
  private final Gateways gateways;
  private final Counter pollsTaken;
  private final Map<Integer, Sighting> sightings = new HashMap<>();
  private Batch unsaved = new Batch();

  Witness(NodeContext context) {
    this.context = context;
    this.polls = new SitePolls(context, HostPoll.newBuilder().setSightingsOnly(true).build());
    this.gateways = Gateways.fromCentre(context);
    this.pollsTaken = context.metrics().counter("flotilla.witness.polls");
  }

  void start() {
    try (View.Scan scan = context.store().scanPrefix(Space.CONTROL, new Key().tag(TAG).bytes())) {
      while (scan.next()) {
        Sighting stored = Records.parse(Sighting.parser(), scan.value());
        sightings.put(stored.getShard(), stored);
      }
    }
    Duration phase = Duration.ofNanos(context.random().nextLong(PERIOD.toNanos()));
    context.loop().repeat(phase, PERIOD, this::poll);
  }

  /** The last entry that the shard was seen to commit. It has no position if there is none. */
  Stamp sighting(int shard) {
    return sightings.getOrDefault(shard, Sighting.getDefaultInstance()).getStamp();
  }

  private void poll() {
    Futures.on(context.loop(), polls.take(this::onAnswer), _ -> pollsTaken.increment());
  }

  private void onAnswer(HostSummary leader) {
    for (Sighting reported : leader.getSightingsList()) {
      Sighting last = sightings.get(reported.getShard());
      if (last == null || isLaterInTerm(reported.getStamp(), last.getStamp())) {
        keep(reported);
      } else if (!reported.equals(last)) {
        check(leader.getHost(), last);
      }
    }
  }

  private static boolean isLaterInTerm(Stamp stamp, Stamp last) {
    return stamp.getTermId() == last.getTermId()
        && stamp.getPosition().getIndex() > last.getPosition().getIndex();
  }

  /** A check that fails is made again after the next poll, if that host still leads. */
  private void check(String leader, Sighting last) {
    Futures.on(
        context.loop(),
        gateways.call(leader, ReplicaCalls.CHECK_SIGHTING, last, CHECK_TIMEOUT),
        successor -> {
          if (last.equals(sightings.get(last.getShard()))) {
            keep(successor);
          }
        },
        _ -> {});
  }

  private void keep(Sighting sighting) {
    sightings.put(sighting.getShard(), sighting);
    if (unsaved.isEmpty()) {
      context.loop().schedule(SAVE_DELAY, this::save);
    }
    byte[] key = new Key().tag(TAG).int32(sighting.getShard()).bytes();
    unsaved.put(Space.CONTROL, key, sighting.toByteArray());
  }

  private void save() {
    context.store().write(unsaved);
    unsaved = new Batch();
    Futures.on(context.loop(), context.store().sync(), _ -> {});
  }
}
