package dev.flotilla.control.placement;

import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.control.sequencer.SequencerHandover;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Looks after the fleet's shape. After each host poll it lets every part of the placer act. */
public final class Placer {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration FOUNDING_PERIOD = Duration.ofMillis(500);

  public final Nodes nodes;
  public final Finalizer finalizer;
  public final Overrides overrides;
  public final LostRegions lostRegions;

  private final Epoch epoch;
  private final HostReports hostReports;
  private final VoterChanges voterChanges;
  private final ShardFounder shardFounder;
  private final ReplicaRebalancer replicaRebalancer;
  private final DatabaseRebalancer databaseRebalancer;
  private final Proximity proximity;
  private final Drains drains;

  public Placer(
      Epoch epoch,
      Sequencer sequencer,
      HostReports hostReports,
      Policy policy,
      Pins pins,
      ShardChooser chooser,
      DatabaseRebalancer.Mover mover,
      IntFunction<Stamp> observedCommits,
      IntConsumer onFoundedEmpty,
      SequencerHandover handover) {
    this.epoch = epoch;
    this.hostReports = hostReports;
    this.nodes = new Nodes(epoch, sequencer, pins);
    this.finalizer = new Finalizer(epoch, sequencer);
    this.voterChanges = new VoterChanges(epoch, sequencer);
    this.shardFounder = new ShardFounder(epoch, sequencer, hostReports, policy);
    this.replicaRebalancer = new ReplicaRebalancer(epoch, sequencer, hostReports, policy, pins);
    this.overrides =
        new Overrides(
            epoch,
            sequencer,
            hostReports,
            replicaRebalancer.relocations(),
            observedCommits,
            onFoundedEmpty);
    this.lostRegions =
        new LostRegions(epoch, sequencer, hostReports, replicaRebalancer.relocations(), pins);
    this.databaseRebalancer =
        new DatabaseRebalancer(epoch, hostReports, policy, mover, this::homeSite);
    this.proximity = new Proximity(epoch, hostReports, policy, chooser, mover);
    this.drains = new Drains(epoch, nodes, shardFounder, handover);
  }

  public void start() {
    nodes.start();
    finalizer.start();
    voterChanges.start();
    replicaRebalancer.start();
    placeLater();
    reviewLater();
  }

  public void describe(NodeStatus.Builder status) {
    drains.describe(status);
    voterChanges.describe(status);
    shardFounder.describe(status);
    replicaRebalancer.describe(status);
    overrides.describe(status);
  }

  /** Empty for a shard that has been founded but not placed yet. */
  private String homeSite(int shard) {
    Entry placed =
        epoch.log.map().placementEntries().getOrDefault(shard, Entry.getDefaultInstance());
    return placed.getPlacement().getHomeSite();
  }

  /** Founding has its own pace, since a new fleet waits for it. */
  private void placeLater() {
    epoch.after(
        shardFounder.isBusy() ? FOUNDING_PERIOD : PERIOD,
        () -> {
          if (shardFounder.isBusy()) {
            epoch.after(
                hostReports.take(), _ -> epoch.after(shardFounder.step(), _ -> placeLater()));
          } else {
            placeLater();
          }
        });
  }

  private void reviewLater() {
    epoch.after(PERIOD, () -> epoch.after(hostReports.take(), _ -> review()));
  }

  private void review() {
    overrides.review();
    drains.review();
    finalizer.review();
    replicaRebalancer.relocations().review();
    databaseRebalancer.review();
    proximity.review();
    epoch.after(replicaRebalancer.review(), _ -> reviewLater());
  }
}
