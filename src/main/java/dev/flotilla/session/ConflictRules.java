package dev.flotilla.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether a statement that broke a constraint kept its changes, as under {@code OR FAIL}.
 * SQLite does not report that for the rows of triggers, so it is read from the statement's program:
 * the instruction that stops with the error's message also names the rule.
 */
final class ConflictRules {
  private static final int OPCODE = 1;
  private static final int RULE = 3;
  private static final int MESSAGE_REGISTER = 4;
  private static final int TEXT = 5;
  private static final int FAIL = 3;

  /** The message is empty if the program computes it. */
  private record Halt(String message, boolean keeps) {}

  private ConflictRules() {}

  static boolean keptChanges(Connection connection, String sql, String error) {
    List<Halt> halts = haltsOf(connection, sql);
    halts.removeIf(halt -> !error.endsWith(halt.message()));
    int longest = halts.stream().mapToInt(halt -> halt.message().length()).max().orElse(0);
    halts.removeIf(halt -> halt.message().length() < longest);
    return !halts.isEmpty() && halts.stream().allMatch(Halt::keeps);
  }

  private static List<Halt> haltsOf(Connection connection, String sql) {
    List<Halt> halts = new ArrayList<>();
    try (Script script = Script.of("EXPLAIN " + sql.replaceFirst("^[\\s;]+", ""));
        Statement program = requireNonNull(connection.prepareNext(script))) {
      String literal = "";
      while (program.step() == Statement.Step.ROW) {
        String opcode = text(program, OPCODE);
        String message = text(program, TEXT);
        long rule = program.getLong(RULE);
        if (opcode.startsWith("Halt") && rule != 0) {
          // From SQLite 3.47, RAISE takes its message from a register.
          boolean raises = message.isEmpty() && program.getLong(MESSAGE_REGISTER) != 0;
          if (raises || !message.isEmpty()) {
            halts.add(new Halt(raises ? literal : message, rule == FAIL));
          }
        }
        literal = opcode.equals("String8") ? message : "";
      }
    }
    return halts;
  }

  private static String text(Statement row, int column) {
    return row.type(column) == Statement.Type.TEXT ? new String(row.getText(column), UTF_8) : "";
  }
}
