package dev.flotilla.sqlite.program;

import dev.flotilla.sqlite.Instruction;
import dev.flotilla.sqlite.Statement;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds a function that a query calls for rows which it may then leave out. SQLite computes a row's
 * columns before it sorts for a {@code LIMIT}, and before it compares the sides of a compound.
 */
public final class EarlyCalls {
  private final String function;

  /** The cursors of temporary tables that take a row after the call, and those that lose rows. */
  private final Set<Integer> keeping = new HashSet<>();

  private final Set<Integer> losing = new HashSet<>();

  /** What has begun before the call. Anything later belongs to a subquery in another column. */
  private final Set<Integer> tables = new HashSet<>();

  private final Set<Integer> coroutines = new HashSet<>();
  private boolean isAfterCall;
  private boolean yieldsAfterCall;
  private boolean merges;

  private EarlyCalls(String function) {
    this.function = function;
  }

  /** The statement must be a query that is not running. */
  public static boolean areIn(Statement query, String function) {
    EarlyCalls calls = new EarlyCalls(function);
    query.forEachInstruction(calls::note);
    return (calls.yieldsAfterCall && calls.merges)
        || calls.keeping.stream().anyMatch(calls.losing::contains);
  }

  private void note(Instruction instruction) {
    switch (instruction.opcode()) {
      case "Function" -> isAfterCall |= instruction.p4().startsWith(function + "(");
      case "ResultRow" -> isAfterCall = false;
      case "OpenEphemeral" -> noteBeforeCall(tables, instruction);
      case "InitCoroutine" -> noteBeforeCall(coroutines, instruction);
      case "Yield" -> yieldsAfterCall |= isAfterCall && coroutines.contains(instruction.p1());
      case "Compare" -> merges = true;
      case "IdxInsert" -> {
        if (isAfterCall && tables.contains(instruction.p1())) {
          keeping.add(instruction.p1());
        }
      }
      case "Delete", "IdxDelete" -> losing.add(instruction.p1());
      default -> {}
    }
  }

  private void noteBeforeCall(Set<Integer> begun, Instruction instruction) {
    if (!isAfterCall) {
      begun.add(instruction.p1());
    }
  }
}
