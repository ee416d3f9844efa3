package dev.flotilla.control;

import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;

/** Looks after the fleet's shape. After each roll call it lets every part of the placer act. */
final class Steward {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration FOUNDING_PERIOD = Duration.ofMillis(500);

  final Nodes nodes;

  private final Term term;
  private final Census census;
  private final Electorate electorate;
  private final Placer placer;
  private final Healer healer;
  private final Relief relief;
  private final Proximity proximity;
  private final Drains drains;

  Steward(
      Term term,
      Sequencer sequencer,
      Census census,
      Policy policy,
      Pins pins,
      ShardChooser chooser,
      Relief.Mover mover,
      Succession succession) {
    this.term = term;
    this.census = census;
    this.nodes = new Nodes(term, sequencer, pins);
    this.electorate = new Electorate(term, sequencer);
    this.placer = new Placer(term, sequencer, census, policy);
    this.healer = new Healer(term, sequencer, census, policy, pins);
    this.relief = new Relief(term, census, policy, mover, this::homeSite);
    this.proximity = new Proximity(term, census, policy, chooser, mover);
    this.drains = new Drains(term, nodes, placer, succession);
  }

  void start() {
    nodes.start();
    electorate.start();
    healer.start();
    placeLater();
    reviewLater();
  }

  void describe(NodeStatus.Builder status) {
    drains.describe(status);
    electorate.describe(status);
    placer.describe(status);
    healer.describe(status);
  }

  /** Empty for a shard that has been founded but not placed yet. */
  private String homeSite(int shard) {
    Entry placed =
        term.log.map().placementEntries().getOrDefault(shard, Entry.getDefaultInstance());
    return placed.getPlacement().getHomeSite();
  }

  /** Founding has its own pace, since a new fleet waits for it. */
  private void placeLater() {
    term.after(
        placer.isBusy() ? FOUNDING_PERIOD : PERIOD,
        () -> {
          if (placer.isBusy()) {
            term.after(census.take(), _ -> term.after(placer.step(), _ -> placeLater()));
          } else {
            placeLater();
          }
        });
  }

  private void reviewLater() {
    term.after(PERIOD, () -> term.after(census.take(), _ -> review()));
  }

  private void review() {
    drains.review();
    relief.review();
    proximity.review();
    term.after(healer.review(), _ -> reviewLater());
  }
}
