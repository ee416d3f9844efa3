package dev.flotilla.storage;

import dev.flotilla.runtime.Loop.StateInDoubt;
import org.jspecify.annotations.Nullable;

/** Why a store cannot go on. The message is for the operator. */
public final class StoreFailure extends StateInDoubt {
  private final boolean healedByRestart;

  public StoreFailure(String message, @Nullable Throwable cause, boolean healedByRestart) {
    super(message, cause);
    this.healedByRestart = healedByRestart;
  }

  public StoreFailure(String message) {
    this(message, null, false);
  }

  /** The store is corrupt, and the next start will replace it with an empty one. */
  public boolean isHealedByRestart() {
    return healedByRestart;
  }
}
