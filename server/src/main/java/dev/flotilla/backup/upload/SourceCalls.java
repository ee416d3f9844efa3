package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Asks a {@link BackedUpLog} from a thread that may block. Each call fails once its term is over.
 */
record SourceCalls(BackedUpLog source, LoopCalls onLoop) {
  static final Duration POLL = Duration.ofMillis(20);

  <T> T get(Supplier<T> step) {
    return onLoop.get(() -> {
      if (!source.isCurrent()) {
        throw Code.NOT_LEADER.because("this node no longer leads it");
      }
      return step.get();
    });
  }

  OptionalLong termIdAt(Position position) {
    return get(() -> source.termIdAt(position));
  }

  BackedUpLog.Stretch readAfter(Position position) {
    return get(() -> {
      if (!source.continues(position)) {
        throw Code.UNAVAILABLE.because("the log has gone on without it");
      }
      return source.read(position);
    });
  }

  /**
   * A leader that has been deposed, and does not know it yet, lacks what its successor has done.
   */
  void confirmLeadership() {
    BooleanSupplier confirmation = get(source::confirmation);
    while (!get(confirmation::getAsBoolean)) {
      onLoop.threads().sleep(POLL);
    }
  }
}
