package dev.flotilla.control.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.catalog.NamedHeir;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A host finishes the overrides that name it as the heir, if the sequencer does not. Publishing one
 * ends the old era, so the shard would otherwise stay stopped for a whole central outage.
 */
public final class Inheritance {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final NodeContext context;
  private final OverrideSteps steps;
  private final Supplier<List<Placement>> placements;
  private final Set<Integer> running = new HashSet<>();

  /** The overdue placements of the last look. The sequencer has had a period for them. */
  private List<Placement> overdue = List.of();

  public Inheritance(NodeContext context, Supplier<List<Placement>> placements) {
    this.context = context;
    this.steps = new OverrideSteps(context);
    this.placements = placements;
  }

  public void start() {
    context.loop().repeat(PERIOD, PERIOD, this::look);
  }

  private void look() {
    List<Placement> own =
        placements.get().stream()
            .filter(it -> it.hasPending() && Shards.namedHeir(it).filter(this::isSelf).isPresent())
            .toList();
    for (Placement placement : own) {
      if (overdue.contains(placement) && running.add(placement.getShard())) {
        steps
            .survey(placement)
            .thenCompose(this::finish)
            .whenComplete((_, _) -> running.remove(placement.getShard()));
      }
    }
    overdue = own;
  }

  private boolean isSelf(NamedHeir heir) {
    return heir.getNode().equals(context.name());
  }

  private CompletableFuture<?> finish(Copies copies) {
    NamedHeir self = Shards.namedHeir(copies.placement()).orElseThrow();
    Copy own = copies.byNode().get(context.name());
    if (own == null) {
      return completedFuture(null);
    }
    if (Positions.eraOf(own.getLast()) < self.getEra()) {
      return steps.carryOut(copies.placement(), self.getVersion(), copies);
    }
    return awaitsFirstElection(own, self)
        ? steps.tellOthers(copies, context.name(), own.getLatest())
        : completedFuture(null);
  }

  /** Only the heir can be an era's first leader, so nobody has acknowledged anything in it yet. */
  private static boolean awaitsFirstElection(Copy own, NamedHeir self) {
    Position last = Positions.later(own.getLast(), own.getFloor());
    return own.getTakesPart()
        && Positions.eraOf(last) == self.getEra()
        && !Positions.isLeadersEntry(last);
  }
}
