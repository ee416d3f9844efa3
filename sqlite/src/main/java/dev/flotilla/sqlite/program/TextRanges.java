package dev.flotilla.sqlite.program;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.Instruction;
import dev.flotilla.sqlite.Statement;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * A program's searches of an index between two constant texts that differ only in case and in their
 * last character. Those that SQLite has derived from a {@code LIKE} or a {@code GLOB} are among
 * them.
 */
public final class TextRanges {
  /** An index or a table, in the database of this number. */
  public record Tree(int database, int rootPage) {}

  /** The search has one value for each of the index's columns before this one. */
  public record Range(Tree index, int column) {}

  private record Cursor(int program, int number) {}

  private static final int NO_REGISTER = -1;

  private final Set<Range> ranges = new LinkedHashSet<>();
  private final Set<Tree> insertedInto = new HashSet<>();
  private final Set<Tree> searchedAfterWriting = new HashSet<>();
  private final Set<Cursor> searching = new HashSet<>();
  private final Set<Cursor> setToNulls = new HashSet<>();
  private boolean hasRightJoin;

  // The state of the walk through the program.
  private final Map<Integer, Tree> cursors = new HashMap<>();
  private int textRegister = NO_REGISTER;
  private int programs;
  private int afterFilterAdd = -1;
  private byte[] text = {};
  private byte[] soughtText = {};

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
      case "SeekGE", "SeekGT", "SeekLE", "SeekLT" -> {
        soughtText = textRegister == NO_REGISTER ? new byte[0] : text;
        textRegister = NO_REGISTER;
      }
      case "String8", "String" -> {
        textRegister = instruction.p2();
        text = instruction.p4Bytes();
      }
      case "NullRow" -> setToNulls.add(new Cursor(programs, instruction.p1()));
      // A RIGHT or FULL join notes each row that has matched, and runs the rest as a subroutine.
      case "FilterAdd" -> afterFilterAdd = instruction.address() + 1;
      case "BeginSubrtn" -> hasRightJoin |= instruction.address() == afterFilterAdd;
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
    if (index != null
        && comparison.p3() + column == textRegister
        && mayBoundAPattern(soughtText, text)) {
      searching.add(new Cursor(programs, comparison.p1()));
      ranges.add(new Range(index, column));
      if (programs > 1 || !insertedInto.isEmpty()) {
        searchedAfterWriting.add(index);
      }
    }
  }

  private static boolean mayBoundAPattern(byte[] start, byte[] end) {
    if (start.length != end.length) {
      return false;
    }
    boolean hasDiffered = false;
    for (int index = 0; index < start.length; index++) {
      boolean beginsCharacter = (start[index] & 0xC0) != 0x80 && (end[index] & 0xC0) != 0x80;
      if (hasDiffered && beginsCharacter) {
        return false;
      }
      hasDiffered |= Ascii.toLowerCase((char) start[index]) != Ascii.toLowerCase((char) end[index]);
    }
    return true;
  }

  /**
   * Whether an outer join may give a row that one of the searches did not find. Some versions of
   * SQLite, such as 3.51, set no cursor of a right join's own table to nulls.
   */
  public boolean areInOuterJoin() {
    return hasRightJoin ? !searching.isEmpty() : !Collections.disjoint(searching, setToNulls);
  }

  public Set<Range> all() {
    return ranges;
  }

  /** Whether a trigger or a {@code RETURNING} may search rows that the statement has just added. */
  public boolean maySearchOwnRows() {
    return !Collections.disjoint(searchedAfterWriting, insertedInto);
  }
}
