package dev.flotilla.sqlite;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * A program's searches of an index that end at a constant text. Those that SQLite has derived from
 * a {@code LIKE} or a {@code GLOB} are among them.
 */
public final class TextRanges {
  /** An index or a table, in the database of this number. */
  public record Tree(int database, int rootPage) {}

  /** The search has one value for each of the index's columns before this one. */
  public record Range(Tree index, int column) {}

  private static final int NO_REGISTER = -1;

  private final Set<Range> ranges = new LinkedHashSet<>();
  private final Set<Tree> insertedInto = new HashSet<>();
  private final Set<Tree> searchedAfterWriting = new HashSet<>();

  // The state of the walk through the program.
  private final Map<Integer, Tree> cursors = new HashMap<>();
  private int textRegister = NO_REGISTER;
  private int programs;

  /** The statement must not be running. SQLite first compiles it again if that is due. */
  public static TextRanges of(Statement statement) {
    TextRanges ranges = new TextRanges();
    statement.forEachInstruction(ranges::note);
    return ranges;
  }

  private void note(Instruction instruction) {
    if (instruction.address() == 0) {
      programs++;
      cursors.clear();
    }
    switch (instruction.opcode()) {
      case "OpenRead", "OpenWrite", "ReopenIdx" ->
          cursors.put(instruction.p1(), new Tree(instruction.p3(), instruction.p2()));
      // A search loads an exact key before it seeks, and the end of a range afterward.
      case "SeekGE", "SeekGT", "SeekLE", "SeekLT" -> textRegister = NO_REGISTER;
      case "String8", "String" -> textRegister = instruction.p2();
      case "IdxGE", "IdxGT", "IdxLE", "IdxLT" -> noteEnd(instruction);
      case "IdxInsert" -> {
        Tree index = cursors.get(instruction.p1());
        if (index != null) {
          insertedInto.add(index);
        }
      }
      default -> {}
    }
  }

  private void noteEnd(Instruction comparison) {
    Tree index = cursors.get(comparison.p1());
    int column = Integer.parseInt(comparison.p4()) - 1;
    if (index != null && comparison.p3() + column == textRegister) {
      ranges.add(new Range(index, column));
      if (programs > 1 || !insertedInto.isEmpty()) {
        searchedAfterWriting.add(index);
      }
    }
  }

  public Set<Range> all() {
    return ranges;
  }

  /** Whether a trigger or a {@code RETURNING} may search rows that the statement has just added. */
  public boolean maySearchOwnRows() {
    return !Collections.disjoint(searchedAfterWriting, insertedInto);
  }
}
