package dev.flotilla.control;

import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.status.NodeStatus;

/** What a node runs while it is the active sequencer. */
final class Office {
  final Admission admission;
  final Succession succession;
  final Accounts accounts;
  final Databases databases;
  final Moves moves;
  final Repairs repairs;
  final Steward steward;
  final Refounding refounding;
  private final Term term;
  private final Sequencer sequencer;

  private final Scrubber scrubber;

  /** The sequencer must have opened its epoch. */
  Office(Term term, Sequencer sequencer, int operationsPerSecond, Policy policy) {
    Census census = new Census(term, policy);
    Pins pins = new Pins(term);
    ShardChooser chooser = new ShardChooser(term, sequencer.courier(), census, policy, pins);
    this.term = term;
    this.sequencer = sequencer;
    this.admission = new Admission(term, sequencer, operationsPerSecond);
    this.succession = new Succession(term, admission);
    this.accounts = new Accounts(term, sequencer, chooser, pins);
    this.moves = new Moves(term, sequencer, pins);
    this.databases = new Databases(term, sequencer, chooser, moves);
    this.repairs = new Repairs(term, sequencer);

    this.steward =
        new Steward(term, sequencer, census, policy, pins, chooser, moves::move, succession);
    this.refounding = new Refounding(term, sequencer);
    this.scrubber = new Scrubber(term);
  }

  void start(Horizon storeHorizon) {
    sequencer.courier().start(databases::deleteUnborn);
    steward.start();
    scrubber.start();
    new Expiries(term, sequencer.checkpoints(), admission, databases).start();
    new StoreTrimmer(term, sequencer.writer(), storeHorizon).start();
  }

  long epoch() {
    return term.epoch;
  }

  void describe(NodeStatus.Builder status) {
    status.setSequencerEpoch(term.epoch);
    if (term.store.isSlow()) {
      status.addStuck("changes are refused, because the central store does not answer");
    }
    steward.describe(status);
    scrubber.describe(status);
    sequencer.courier().describe(status);
  }
}
