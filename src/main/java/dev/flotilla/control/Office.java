package dev.flotilla.control;

import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;

/** What a node runs while it is the active sequencer. */
final class Office {
  final Admission admission;
  final Accounts accounts;
  final Databases databases;
  final Moves moves;
  final Repairs repairs;
  final Nodes nodes;
  private final Term term;
  private final Sequencer sequencer;
  private final Placer placer;
  private final Healer healer;
  private final Scrubber scrubber;

  /** The sequencer must have opened its epoch. */
  Office(Term term, Sequencer sequencer, int operationsPerSecond, Duration lostAfter) {
    ShardChooser chooser = new ShardChooser(term, sequencer.courier());
    this.term = term;
    this.sequencer = sequencer;
    this.admission = new Admission(term, sequencer, operationsPerSecond);
    this.accounts = new Accounts(term, sequencer, chooser);
    this.moves = new Moves(term, sequencer);
    this.databases = new Databases(term, sequencer, chooser, moves);
    this.repairs = new Repairs(term, sequencer);
    this.nodes = new Nodes(term, sequencer);
    this.placer = new Placer(term, sequencer);
    this.healer = new Healer(term, sequencer, lostAfter);
    this.scrubber = new Scrubber(term);
  }

  void start(Horizon storeHorizon) {
    sequencer.courier().start(databases::deleteUnborn);
    nodes.start();
    new Electorate(term, sequencer).start();
    placer.start();
    healer.start();
    scrubber.start();
    new StoreTrimmer(term, sequencer.writer(), storeHorizon).start();
  }

  void describe(NodeStatus.Builder status) {
    status.setSequencerEpoch(term.epoch);
    if (term.store.isSlow()) {
      status.addStuck("changes are refused, because the central store does not answer");
    }
    placer.describe(status);
    healer.describe(status);
    scrubber.describe(status);
    sequencer.courier().describe(status);
  }
}
