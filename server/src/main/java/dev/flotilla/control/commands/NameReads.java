package dev.flotilla.control.commands;

import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.CatalogMap.Call;
import dev.flotilla.catalog.CatalogMap.Precedents;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads what the decision of a create or a delete rests on. Those reads would take a fifth of a
 * busy sequencer's loop, so it has them made in the background, for many calls at once.
 */
final class NameReads {
  /** With fewer entries on their way to the sites, another thread would cost more than it saves. */
  private static final int BUSY_TAIL = 100;

  private record Waiting(AdmittedCall<?> request, Call call, Consumer<Precedents> decision) {}

  private final Epoch epoch;
  private final CatalogMap map;
  private List<Waiting> waiting = new ArrayList<>();

  NameReads(Epoch epoch) {
    this.epoch = epoch;
    this.map = epoch.log.map();
  }

  /** {@code decision} is given what the map shows in the task that runs it. */
  void decide(AdmittedCall<?> request, Call call, Consumer<Precedents> decision) {
    if (epoch.log.tailLength() < BUSY_TAIL) {
      decision.accept(map.precedents(call));
      return;
    }
    if (waiting.isEmpty()) {
      epoch.after(Duration.ZERO, this::read);
    }
    waiting.add(new Waiting(request, call, decision));
  }

  private void read() {
    List<Waiting> batch = waiting;
    waiting = new ArrayList<>();
    epoch.after(
        map.readAhead(batch.stream().map(Waiting::call).toList()),
        results -> {
          for (int i = 0; i < batch.size(); i++) {
            Waiting next = batch.get(i);
            var result = results.get(i);
            next.request.decide(() -> next.decision.accept(result.get()));
          }
        });
  }
}
