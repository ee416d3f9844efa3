package dev.flotilla.faults;

import java.io.IOException;
import java.util.List;

/** Every fault that the harness knows. Each undoes itself before it returns. */
enum Kind {
  KILL_NODE(stage -> ProcessFaults.kill(stage, List.of(stage.anyInSites()))),
  KILL_SITE(stage -> ProcessFaults.kill(stage, stage.anySite())),
  KILL_SEQUENCER(stage -> ProcessFaults.kill(stage, List.of(stage.sequencer()))),
  KILL_ALL(stage -> ProcessFaults.kill(stage, stage.fleet().machines())),
  PAUSE_NODE(stage -> ProcessFaults.pause(stage, List.of(stage.anyInSites()))),
  PAUSE_SITE(stage -> ProcessFaults.pause(stage, stage.anySite())),
  PAUSE_SEQUENCER(stage -> ProcessFaults.pause(stage, List.of(stage.sequencer()))),
  PAUSE_ALL(stage -> ProcessFaults.pause(stage, stage.fleet().machines())),
  RESTART_CLEANLY(ProcessFaults::restartCleanly),
  JUMP_CLOCK(ProcessFaults::jumpClock),

  ISOLATE_NODE(stage -> NetworkFaults.isolate(stage, List.of(stage.anyInSites()))),
  ISOLATE_SITE(stage -> NetworkFaults.isolate(stage, stage.anySite())),
  ISOLATE_SEQUENCER(stage -> NetworkFaults.isolate(stage, List.of(stage.sequencer()))),
  ISOLATE_CENTRE(stage -> NetworkFaults.isolate(stage, stage.fleet().machines(Machine::isCentral))),
  PART_SITES(NetworkFaults::partSites),
  PART_SITE_FROM_CENTRE(NetworkFaults::partSiteFromCentre),
  PART_SEQUENCER_FROM_STORE(NetworkFaults::partSequencerFromStore),
  DELAY(NetworkFaults::delay),
  LOSS(NetworkFaults::loss),

  POWER_LOSS(stage -> DiskFaults.losePower(stage, List.of(stage.anyInSites()))),
  POWER_LOSS_EVERYWHERE(stage -> DiskFaults.losePower(stage, stage.fleet().machines())),
  LOSE_SITE_AND_THEN_POWER(DiskFaults::loseSiteAndThenPower),
  SLOW_DISK(DiskFaults::slow),
  FAILED_SYNC(DiskFaults::failSync),
  FULL_DISK(DiskFaults::fill),
  NEARLY_FULL_DISKS(DiskFaults::nearlyFillAll),
  CORRUPT_LOG(stage -> DiskFaults.corrupt(stage, ".log")),
  CORRUPT_TABLES(stage -> DiskFaults.corrupt(stage, ".sst")),
  EMPTY_DISK(DiskFaults::wipe),
  EMPTY_DISK_AND_STOP_NEXT(DiskFaults::wipeAndStopNext),
  LOSE_HOST(DiskFaults::loseHost),
  OLD_DISK(DiskFaults::rollBack),
  FORGET_WHILE_WITNESS_IS_DOWN(DiskFaults::forgetWhileWitnessIsDown),

  KILL_STORE(StoreFaults::kill),
  KILL_CENTRE(StoreFaults::killCentre),
  SLOW_STORE(NetworkFaults::slowStore),
  HUNG_STORE(NetworkFaults::hangStore),
  OLD_STORE(StoreFaults::rollBack),
  EMPTY_STORE(StoreFaults::wipe),

  ADD_NODE(stage -> Membership.addAndDrain(stage, stage.anyInSites().entry().site())),
  ADD_SITE(stage -> Membership.addAndDrain(stage, "new-site")),
  DRAIN_DEAD_NODE(Membership::drainTheDead),
  REPLACE_NODE(Membership::replace),
  REPLACE_CENTRE(Membership::replaceCentre);

  private interface Script {
    void play(Stage stage) throws IOException, InterruptedException;
  }

  private final Script script;

  Kind(Script script) {
    this.script = script;
  }

  void play(Stage stage) throws IOException, InterruptedException {
    script.play(stage);
  }
}
