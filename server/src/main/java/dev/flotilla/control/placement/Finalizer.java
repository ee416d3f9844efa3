package dev.flotilla.control.placement;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.FleetMap;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Releases;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.control.Finalized;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Raises the fleet's level. That is one entry of the catalog, so it happens or it does not. Nodes
 * take the level when they see the entry published, or hear of it from a peer that has.
 */
public final class Finalizer {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final int MAX_OBSTACLES_NAMED = 5;

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final FleetMap map;
  private final FleetLevel level;
  private final NodePoll poll;

  Finalizer(Epoch epoch, Sequencer sequencer) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.map = epoch.log.map().fleet();
    this.level = epoch.context.level();
    this.poll = new NodePoll(epoch.context.network());
  }

  /**
   * A new fleet has nothing to go back to, so it needs no operator to reach its newest level. The
   * catalog says so before it names voters, and any later sequencer goes on from there.
   */
  void start() {
    int newest = level.release().newestLevel();
    if (map.voters() == null && map.level() == null && level.get() < newest) {
      sequencer.append(Entry.newBuilder().setLevel(level.get()).setFoundingLevel(newest));
    }
    review();
    finalizeOnceAllAnswer();
  }

  /** A catalog that was restored may lack a level that a shard's backup has. */
  void review() {
    append(level.get());
  }

  public void order(AdmittedCall<Finalized> request) {
    survey(releases -> request.decide(() -> decide(request, releases)));
  }

  private void decide(AdmittedCall<Finalized> request, Releases releases) {
    List<String> obstacles = releases.obstacles();
    if (!obstacles.isEmpty() && logged() < releases.newestLevel()) {
      List<String> named = obstacles.stream().limit(MAX_OBSTACLES_NAMED).toList();
      request.refuse(
          null,
          Code.CONFLICT.because("the upgrade cannot be finalized: " + String.join("; ", named)));
      return;
    }
    sequencer.checkAvailable();
    append(releases.newestLevel());
    Finalized answer = Finalized.newBuilder().setLevel(logged()).build();
    Entry entry = map.level();
    if (entry == null) {
      request.answer().complete(answer);
    } else {
      request.onceSettled(entry, () -> request.answer().complete(answer));
    }
  }

  private void finalizeOnceAllAnswer() {
    Entry founding = map.level();
    if (founding == null || founding.getFoundingLevel() == 0) {
      return;
    }
    survey(releases -> {
      if (!founding.equals(map.level())) {
        return;
      }
      int wanted = founding.getFoundingLevel();
      if (releases.anyCannotRun(wanted) || epoch.log.map().hasHadSequencerBelow(wanted)) {
        // The fleet has a release to go back to after all, so the finalize is its operator's.
        sequencer.append(Sequencer.replacing(founding).setLevel(founding.getLevel()));
      } else if (releases.areAllRunning()) {
        append(wanted);
      } else {
        epoch.after(RETRY, this::finalizeOnceAllAnswer);
      }
    });
  }

  /** A node that is added meanwhile counts as one that has not answered. */
  private void survey(Consumer<Releases> next) {
    List<String> nodes =
        epoch.context.topology().nodes().stream().map(Topology.Node::name).toList();
    epoch.after(
        poll.ask(nodes, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT),
        reports -> next.accept(new Releases(epoch.context.topology(), reports)));
  }

  private void append(int wanted) {
    if (logged() < wanted) {
      sequencer.append(Sequencer.replacing(map.level()).setLevel(wanted));
    }
  }

  private int logged() {
    Entry entry = map.level();
    return entry == null ? Release.FIRST_LEVEL : entry.getLevel();
  }
}
