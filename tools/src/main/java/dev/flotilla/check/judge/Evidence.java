package dev.flotilla.check.judge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Branch;
import dev.flotilla.check.history.Operation.Change;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.Location;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.RecordedCall;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A record in order of start, with the indexes that several judges share. */
final class Evidence {
  private final List<Operation> operations;
  private final FaultTimeline timeline;
  private final Reach reach;
  private final NameGenerations lives;
  private final Map<String, ObjectLog> logs = new LinkedHashMap<>();
  private final ListMultimap<Name, Transaction> uploads = ArrayListMultimap.create();

  Evidence(List<Operation> history, List<Fault> faults) {
    operations =
        history.stream()
            .sorted(Comparator.comparingLong(each -> each.exchanges().getFirst().start()))
            .toList();
    timeline = new FaultTimeline(faults, all(StatusReading.class));
    reach = new Reach(faults, all(StatusReading.class), all(Location.class), all(Move.class));
    lives = new NameGenerations(all(Create.class), all(Delete.class));
    for (Branch branch : all(Branch.class)) {
      Life source = lives.withId(branch.sourceId());
      if (branch.exchange().ok() && source != null) {
        logs.computeIfAbsent(branch.id(), _ -> new ObjectLog(branch.name()))
            .inherit(
                logs.computeIfAbsent(branch.sourceId(), _ -> new ObjectLog(source.name())), branch);
      }
    }
    // Audits go first, so that a disagreement is blamed on the transaction.
    for (Audit audit : all(Audit.class)) {
      if (audit.exchange().ok()) {
        logs.computeIfAbsent(audit.id(), _ -> new ObjectLog(audit.name())).add(audit);
      }
    }
    for (Transaction transaction : all(Transaction.class)) {
      logs.computeIfAbsent(transaction.id(), _ -> new ObjectLog(transaction.name()))
          .add(transaction);
      if (transaction.uploads()) {
        uploads.put(transaction.name(), transaction);
      }
    }
  }

  <T extends Operation> List<T> all(Class<T> type) {
    return operations.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<RecordedCall> exchanges() {
    return operations.stream().flatMap(each -> each.exchanges().stream()).toList();
  }

  Set<String> limitedAccounts() {
    return Stream.concat(
            all(LimitProbe.class).stream().map(LimitProbe::name),
            all(Change.class).stream().map(Change::name))
        .map(Name::account)
        .collect(toSet());
  }

  List<Transaction> uploadsTo(Name name) {
    return uploads.get(name);
  }

  /** Whether every wall clock was right from an object's birth until {@code time}. */
  boolean clocksRight(String id, long time) {
    return timeline.clocksRight(requireNonNull(lives.withId(id)).earliestBirth(), time);
  }

  FaultTimeline timeline() {
    return timeline;
  }

  Reach reach() {
    return reach;
  }

  NameGenerations lives() {
    return lives;
  }

  Collection<ObjectLog> logs() {
    return logs.values();
  }
}
