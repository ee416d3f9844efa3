package dev.flotilla.transport;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.wire.transport.Failed;
import java.util.List;

/** A {@link Failure} as it crosses the network. */
final class Failures {
  private static final List<Advice> ADVICE = List.of(Advice.values());

  private Failures() {}

  static Failed encode(Failure failure) {
    Failed.Builder failed =
        Failed.newBuilder().setCode(failure.code().number()).setReason(failure.getMessage());
    switch (failure.redirect()) {
      case Redirect.ToNode(String name) -> failed.setNode(name);
      case Redirect.ToShard(int shard) -> failed.setShard(shard);
      case Redirect.ToDatabase(int shard, long sequence) ->
          failed.setShard(shard).setSequence(sequence);
      case Advice advice -> failed.setAdvice(ADVICE.indexOf(advice));
    }
    return failed.build();
  }

  /** A code of a later release promises nothing. */
  static Failure decode(Failed failed) {
    for (Code code : Code.values()) {
      if (code.number() == failed.getCode()) {
        return code.because(failed.getReason(), redirect(failed));
      }
    }
    return Code.OUTCOME_UNKNOWN.because(failed.getReason());
  }

  private static Redirect redirect(Failed failed) {
    return switch (failed.getRedirectCase()) {
      case NODE -> new Redirect.ToNode(failed.getNode());
      case SHARD ->
          failed.hasSequence()
              ? new Redirect.ToDatabase(failed.getShard(), failed.getSequence())
              : new Redirect.ToShard(failed.getShard());
      case ADVICE, REDIRECT_NOT_SET ->
          failed.getAdvice() < ADVICE.size()
              ? ADVICE.get(failed.getAdvice())
              : Advice.DO_NOT_RESEND;
    };
  }
}
