package dev.flotilla.raft.core;

import dev.flotilla.wire.raft.Stamp;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What the witnesses have told a replica of its shard since the process started.
 *
 * <p>A leader can lack a committed entry only if one of those who elected it has lost that entry,
 * and so has started since. Such a voter first asks the witnesses, and sends their word with its
 * vote. It does not wait long for a witness, since no query may depend on one.
 */
public final class Recollection {
  private final Set<Stamp> sighted = new LinkedHashSet<>();
  private final Set<String> answered = new HashSet<>();
  private final Set<String> tried = new HashSet<>();
  private boolean isAsking;
  private int patienceTicks;

  public void begin() {
    isAsking = true;
    patienceTicks = Timing.WITNESS_TICKS;
  }

  /** The shard has a leader or a new history, which the witnesses' own polls will check. */
  void end() {
    isAsking = false;
    stopWaiting();
  }

  public boolean isAsking() {
    return isAsking;
  }

  public void tick() {
    patienceTicks = Math.max(0, patienceTicks - 1);
  }

  public boolean hasAnswerOf(String witness) {
    return answered.contains(witness);
  }

  public void onCallEnded(String witness, boolean wasAnswered) {
    tried.add(witness);
    if (wasAnswered) {
      answered.add(witness);
    }
  }

  public void stopWaitingIfTried(List<String> witnesses) {
    if (tried.containsAll(witnesses)) {
      stopWaiting();
    }
  }

  void stopWaiting() {
    patienceTicks = 0;
  }

  boolean isAwaited() {
    return patienceTicks > 0;
  }

  void add(Collection<Stamp> stamps) {
    sighted.addAll(stamps);
  }

  public List<Stamp> sighted() {
    return List.copyOf(sighted);
  }
}
