package dev.flotilla.check.judge;

import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Branch;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.Transaction.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One object's log, pieced together from all that clients were told of it. */
final class ObjectLog {
  /**
   * A client's word that a committed value stands at a position.
   *
   * @param end when the client knew it
   */
  record Claim(long position, long value, long end, Object witness) {}

  private final Name name;
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<Audit> audits = new ArrayList<>();
  private final List<Claim> claims = new ArrayList<>();
  private final Map<Long, Transaction> writers = new HashMap<>();
  private final Map<Long, Claim> byPosition = new HashMap<>();
  private final Map<Long, Claim> byValue = new HashMap<>();
  private final List<Branch> branches = new ArrayList<>();

  /** For a branch: the log that it was born from, and how much of it. */
  private @Nullable ObjectLog source;

  private long inherited;

  ObjectLog(Name name) {
    this.name = name;
  }

  /** What is seen of the inherited part from now on counts as seen in the source. */
  void inherit(ObjectLog source, Branch birth) {
    this.source = source;
    inherited = birth.last().position();
    source.branches.add(birth);
    source.add(new Claim(inherited, birth.last().value(), birth.acknowledged(), birth));
  }

  void add(Audit audit) {
    audits.add(audit);
    long position = 0;
    for (long value : audit.log()) {
      add(new Claim(++position, value, audit.exchange().end(), audit.exchange()));
    }
  }

  void add(Transaction transaction) {
    transactions.add(transaction);
    transaction.appends().forEach(value -> writers.put(value, transaction));
    for (Step step : transaction.steps()) {
      // No reply may show another's uncommitted data, whatever becomes of the reader.
      boolean own = transaction.appends().contains(step.value());
      if (!own || transaction.outcome() == Outcome.COMMITTED) {
        add(new Claim(step.position(), step.value(), transaction.end(), transaction));
      }
    }
  }

  private void add(Claim claim) {
    ObjectLog owner = ownerOf(claim.position());
    owner.claims.add(claim);
    owner.byPosition.putIfAbsent(claim.position(), claim);
    owner.byValue.putIfAbsent(claim.value(), claim);
  }

  /** This log, or the ancestor in which that position was written. */
  ObjectLog ownerOf(long position) {
    ObjectLog owner = this;
    while (owner.source != null && position <= owner.inherited) {
      owner = owner.source;
    }
    return owner;
  }

  /** The greatest length that clients had been shown, over time. */
  RunningFold lengthShown() {
    RunningFold shown = RunningFold.maximum();
    shown.add(0, inherited);
    claims.forEach(claim -> shown.add(claim.end(), claim.position()));
    return shown;
  }

  List<Branch> branches() {
    return branches;
  }

  Name name() {
    return name;
  }

  List<Transaction> transactions() {
    return transactions;
  }

  List<Audit> audits() {
    return audits;
  }

  List<Claim> claims() {
    return claims;
  }

  @Nullable Claim at(long position) {
    return byPosition.get(position);
  }

  @Nullable Claim find(long value) {
    return byValue.get(value);
  }

  @Nullable Transaction writerOf(long value) {
    return writers.get(value);
  }

  /** A claim that shows one of the transaction's values, or null if nobody saw any. */
  @Nullable Claim traceOf(Transaction transaction) {
    for (long value : transaction.appends()) {
      Claim claim = find(value);
      if (claim != null) {
        return claim;
      }
    }
    return null;
  }
}
