package dev.flotilla.catalog;

import static com.google.common.collect.MoreCollectors.onlyElement;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Refusal;
import java.util.Arrays;

/** A failure as the catalog keeps it under an idempotency key. */
public final class StoredRefusals {
  private StoredRefusals() {}

  /** Whether it is a verdict on the call. Any other failure only says to try again. */
  public static boolean isFinal(Failure failure) {
    return switch (failure.code()) {
      case BAD_REQUEST, FORBIDDEN, BLOCKED, NOT_FOUND, CONFLICT, TOO_LARGE -> true;
      default -> false;
    };
  }

  public static Refusal of(Failure failure) {
    return Refusal.newBuilder()
        .setCode(failure.code().number())
        .setReason(failure.getMessage())
        .build();
  }

  public static Failure failure(Refusal refusal) {
    return Arrays.stream(Code.values())
        .filter(code -> code.number() == refusal.getCode())
        .collect(onlyElement())
        .because(refusal.getReason());
  }
}
