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
 *
 * <p>A witness on one of the shard's own members goes back with that member's disk. So where that
 * may have happened to two, as after a power cut, they wait longer for one outside the shard.
 */
public final class WitnessReports {
  private final Set<Stamp> observed = new LinkedHashSet<>();
  private final Set<String> answered = new HashSet<>();
  private final Set<String> tried = new HashSet<>();
  private boolean isAsking;
  private int patienceTicks;
  private int outsiderTicks;

  public void begin() {
    isAsking = true;
    patienceTicks = Timing.WITNESS_TICKS;
    outsiderTicks = Timing.OUTSIDER_TICKS;
  }

  /** The shard has a leader or a new history, which the witnesses' own polls will check. */
  void end() {
    isAsking = false;
    outsiderTicks = 0;
    stopWaiting();
  }

  public boolean isAsking() {
    return isAsking;
  }

  public void tick() {
    patienceTicks = Math.max(0, patienceTicks - 1);
    outsiderTicks = Math.max(0, outsiderTicks - 1);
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

  public void stopWaitingForOutsider() {
    outsiderTicks = 0;
  }

  boolean awaitsOutsider() {
    return outsiderTicks > 0;
  }

  void stopWaiting() {
    patienceTicks = 0;
  }

  boolean isAwaited() {
    return patienceTicks > 0;
  }

  void add(Collection<Stamp> stamps) {
    observed.addAll(stamps);
  }

  public List<Stamp> observed() {
    return List.copyOf(observed);
  }
}
