package dev.flotilla.host.sync;

import dev.flotilla.host.state.SyncSteps;
import dev.flotilla.wire.sync.SyncStep;
import dev.flotilla.wire.sync.WalPlace;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the steps that a database's libSQL replicas have been sent, as the shard has them now. */
record WalLog(SyncSteps stored, long sequence) {
  /** How many generations a place may lie behind those that it is taken to belong to. */
  private static final int REACH = 256;

  static WalPlace startOf(int generation) {
    return WalPlace.newBuilder().setGeneration(generation).build();
  }

  static WalPlace after(WalPlace place, int frames) {
    return place.toBuilder().setFrames(place.getFrames() + frames).build();
  }

  List<SyncStep> steps(int generation) {
    return stored.of(sequence, generation);
  }

  Optional<SyncStep> stepTo(WalPlace place) {
    return steps(place.getGeneration()).stream().filter(it -> it.getEnd().equals(place)).findAny();
  }

  /** The first one. Any other has lost a race, or is one of an earlier release's. */
  Optional<SyncStep> stepFrom(WalPlace place) {
    return steps(place.getGeneration()).stream()
        .filter(it -> it.getFromFrames() == place.getFrames() && !it.getEnd().equals(place))
        .findFirst();
  }

  List<SyncStep> stepsAfter(WalPlace place) {
    return Stream.iterate(
            stepFrom(place), Optional::isPresent, it -> stepFrom(it.orElseThrow().getEnd()))
        .map(Optional::orElseThrow)
        .toList();
  }

  /**
   * A replica that is one frame past a step has that step's pages, but for page 1, which every step
   * sends. That frame may be an uncommitted one of an earlier leader's.
   */
  Optional<SyncStep> baseStep(WalPlace place) {
    return stepTo(place)
        .or(() -> place.getFrames() > 0 ? stepTo(after(place, -1)) : Optional.empty());
  }

  /** Whether a step that is remembered leads past this place. */
  boolean goesPast(WalPlace place) {
    return newestGeneration(place) > place.getGeneration()
        || steps(place.getGeneration()).stream()
            .anyMatch(it -> it.getEnd().getFrames() > place.getFrames());
  }

  /**
   * The generation to which a replica's files have come. Those between may be forgotten, and must
   * not begin again, since a copy may be passing them.
   */
  int newestGeneration(WalPlace place) {
    int first = place.getGeneration();
    int newest = stored.lastGeneration(sequence, first, first + REACH).orElse(first);
    while (!steps(newest + 1).isEmpty()) {
      newest++;
    }
    return newest;
  }

  /** Whether copies of the replica's files, which we have forgotten, may rest in it. */
  boolean isRecovered(int generation) {
    return steps(generation).stream().anyMatch(SyncStep::getIsRecovered);
  }

  /**
   * Whether a replica that asks from here may have come before we forgot its name, and so hold
   * anything. Another has gone on from here, and most copies rest at the start of a generation.
   */
  boolean mayHoldForgottenCopy(WalPlace place) {
    return stepFrom(place)
        .filter(SyncStep::getIsRecovered)
        .filter(it -> place.getFrames() == 0 || stepFrom(it.getEnd()).isPresent())
        .isPresent();
  }
}
