package dev.flotilla.control;

import dev.flotilla.control.commands.AccountCommands;
import dev.flotilla.control.commands.AccountDeletions;
import dev.flotilla.control.commands.BirthClock;
import dev.flotilla.control.commands.DatabaseCommands;
import dev.flotilla.control.commands.Expiries;
import dev.flotilla.control.commands.MoveCommands;
import dev.flotilla.control.commands.Suspensions;
import dev.flotilla.control.placement.HostReports;
import dev.flotilla.control.placement.Pins;
import dev.flotilla.control.placement.Placer;
import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.placement.ShardChooser;
import dev.flotilla.control.sequencer.Admission;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Repairs;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.control.sequencer.SequencerHandover;
import dev.flotilla.control.sequencer.StoreScrubber;
import dev.flotilla.control.sequencer.StoreTrimmer;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.status.NodeStatus;
import java.util.function.IntFunction;

/** What a node runs while it is the active sequencer. */
final class ActiveSequencer {

  final Admission admission;
  final SequencerHandover handover;
  final AccountCommands accounts;
  final DatabaseCommands databases;
  final AccountDeletions deletions;
  final MoveCommands moves;
  final Repairs repairs;
  final Placer placer;
  private final Epoch epoch;
  final Sequencer sequencer;

  private final StoreScrubber scrubber;
  final BirthClock births;

  /** The sequencer must have opened its epoch, and {@code births} must have been started. */
  ActiveSequencer(
      Epoch epoch,
      Sequencer sequencer,
      BirthClock births,
      int operationsPerSecond,
      Policy policy,
      IntFunction<Stamp> observedCommits) {
    HostReports hostReports = new HostReports(epoch, policy);
    Pins pins = new Pins(epoch);
    ShardChooser chooser =
        new ShardChooser(epoch, sequencer.shardFeeder(), hostReports, policy, pins);
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.admission = new Admission(epoch, sequencer, operationsPerSecond);
    this.handover = new SequencerHandover(epoch, admission);
    Suspensions suspensions = new Suspensions(epoch.log.map().accounts());
    this.accounts = new AccountCommands(epoch, sequencer, chooser, pins, suspensions);
    this.moves = new MoveCommands(epoch, sequencer, pins);
    this.births = births;
    births.prefer(hostReports::isPresent);
    this.databases = new DatabaseCommands(epoch, sequencer, chooser, moves, births, suspensions);
    this.deletions = new AccountDeletions(epoch, sequencer, admission, accounts, databases);
    this.repairs = new Repairs(epoch, sequencer);

    this.placer =
        new Placer(
            epoch,
            sequencer,
            hostReports,
            policy,
            pins,
            chooser,
            moves::move,
            observedCommits,
            moves::endAllTo,
            handover);

    this.scrubber = new StoreScrubber(epoch);
  }

  void start(Horizon storeHorizon, DeleteListener listener) {
    sequencer.shardFeeder().start(databases::deleteUnborn);
    placer.start();
    scrubber.start();
    deletions.resume(
        (slug, database) -> listener.onDeleted(slug, database, /* isWithAccount= */ true));
    new Expiries(
            epoch,
            sequencer.checkpoints(),
            admission,
            databases,
            (slug, database) -> listener.onDeleted(slug, database, /* isWithAccount= */ false))
        .start();
    new StoreTrimmer(epoch, sequencer.writer(), storeHorizon).start();
  }

  long epoch() {
    return epoch.number;
  }

  void describe(NodeStatus.Builder status) {
    status.setSequencerEpoch(epoch.number).setRefusal(sequencer.refusal());
    placer.describe(status);
    scrubber.describe(status);
    sequencer.shardFeeder().describe(status);
  }
}
