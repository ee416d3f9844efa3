package dev.flotilla.sqlite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Map;

/**
 * How often a program can read a value whole between two checks of its time. SQLite checks as it
 * goes round a loop, so this is the heaviest way forward through the instructions.
 *
 * @param reads of any value, which may be the longest
 * @param argumentReads by their numbers, the arguments that are read to compute the constants
 */
record ProgramWeight(int reads, ImmutableMultiset<Integer> argumentReads) {
  /** A call, such as of {@code json_valid}, can take as long as this many comparisons. */
  private static final int CALL_READS = 4;

  /** No instruction takes less of a program's memory for each of its reads. */
  private static final int BYTES_PER_READ = 32;

  /** A bound that costs no look at the instructions. */
  static ProgramWeight bySize(Statement statement) {
    return new ProgramWeight(1 + statement.memoryBytes() / BYTES_PER_READ, ImmutableMultiset.of());
  }

  static ProgramWeight of(Statement statement) {
    Walk walk = new Walk();
    statement.forEachInstruction(walk::note);
    return new ProgramWeight(walk.heaviest, ImmutableMultiset.copyOf(walk.argumentReads));
  }

  private static final class Walk {
    /** The weights that jumps bring to later addresses. */
    private final Map<Integer, Integer> arriving = new HashMap<>();

    private final Multiset<Integer> yields = HashMultiset.create();
    private final Map<Integer, Integer> argumentsByRegister = new HashMap<>();
    private final Multiset<Integer> argumentReads = HashMultiset.create();
    private int weight;
    private int heaviest = 1;

    /** How many values have just been copied, as a call's arguments are. */
    private int copied;

    /** Where the program's last part starts, which computes the constants of all its rows. */
    private int constantsAt;

    void note(Instruction instruction) {
      int address = instruction.address();
      if (address == 0) {
        arriving.clear();
        yields.clear();
        constantsAt = instruction.p2() > 1 ? instruction.p2() : Integer.MAX_VALUE;
      }
      Integer brought = arriving.remove(address);
      weight = brought == null ? weight : Math.max(weight, brought);
      switch (instruction.opcode()) {
        case "Function", "PureFunc", "AggStep", "AggInverse" -> {
          weight += Math.max(CALL_READS, copied);
          copied = 0;
        }
        case "Concat",
            "Add",
            "Subtract",
            "Multiply",
            "Divide",
            "Remainder",
            "BitAnd",
            "BitOr",
            "ShiftLeft",
            "ShiftRight",
            "And",
            "Or" -> {
          read(address, instruction.p1(), instruction.p2());
          argumentsByRegister.remove(instruction.p3());
        }
        case "Cast", "BitNot", "Not", "IsTrue" -> read(address, instruction.p1());
        case "Eq", "Ne", "Lt", "Le", "Gt", "Ge", "If", "IfNot" -> {
          read(address, instruction.p1(), instruction.p3());
          mayJump(address, instruction.p2());
        }
        // Each row of a long VALUES takes a turn of its reader's loop.
        case "Yield" -> {
          weight = yields.add(instruction.p1(), 1) > 1 ? 0 : weight;
          copied = 0;
        }
        case "Variable" -> argumentsByRegister.put(instruction.p2(), instruction.p1());
        case "Copy", "SCopy", "Param" -> {
          copied += 1 + instruction.p3();
          Integer argument = argumentsByRegister.get(instruction.p1());
          argumentsByRegister.compute(instruction.p2(), (_, _) -> argument);
        }
        case "Integer", "Int64", "Real", "String8", "Blob", "Null" ->
            argumentsByRegister.remove(instruction.p2());
        case "ResultRow", "MakeRecord" -> copied = 0;
        case "Init", "Column" -> {}
        default -> mayJump(address, instruction.p2());
      }
      heaviest = Math.max(heaviest, weight);
    }

    /** Among the constants, only an argument can be long and yet be read again and again. */
    private void read(int address, int... registers) {
      if (address < constantsAt) {
        weight++;
        return;
      }
      for (int register : registers) {
        Integer argument = argumentsByRegister.get(register);
        if (argument != null) {
          argumentReads.add(argument);
        }
      }
    }

    private void mayJump(int from, int to) {
      if (to > from) {
        arriving.merge(to, weight, Math::max);
      }
    }
  }
}
