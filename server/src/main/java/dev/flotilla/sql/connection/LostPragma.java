package dev.flotilla.sql.connection;

import java.util.concurrent.atomic.AtomicReference;

/**
 * Whether a database has had a {@code PRAGMA foreign_keys = OFF} that reached none of the work that
 * it was meant for, and has had rows stored since. A rebuild stores rows before its {@code DROP},
 * and a teardown does not. All of the database's sessions share it, on any thread.
 */
public final class LostPragma {
  private enum State {
    NONE,
    SENT,
    ROWS_STORED,
    /** Sending the same PRAGMA again must not let the refused DROP through. */
    DROP_REFUSED
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.NONE);

  public void onSent() {
    var _ = state.updateAndGet(it -> it == State.DROP_REFUSED ? it : State.SENT);
  }

  public void onRowsStored() {
    var _ = state.compareAndSet(State.SENT, State.ROWS_STORED);
  }

  public void onDropRefused() {
    var _ = state.compareAndSet(State.ROWS_STORED, State.DROP_REFUSED);
  }

  public void forget() {
    state.set(State.NONE);
  }

  public boolean wasSent() {
    return state.get() != State.NONE;
  }

  public boolean wasFollowedByRows() {
    State now = state.get();
    return now == State.ROWS_STORED || now == State.DROP_REFUSED;
  }
}
