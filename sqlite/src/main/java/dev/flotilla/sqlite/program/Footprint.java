package dev.flotilla.sqlite.program;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Instruction;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.text.Quote;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * The tables and indexes that a compiled statement really opens, with those of its views, triggers
 * and foreign keys. It comes from the program that {@code EXPLAIN} would list, and so includes what
 * the authorizer does not report. A table or an index is known by its root page.
 */
public final class Footprint {
  private static final int MAIN = 0;

  /** The flag of a b-tree that the statement itself creates, whose root page is not yet known. */
  private static final int ROOT_IN_REGISTER = 0x10;

  private final Connection connection;
  private final Set<Integer> read = new HashSet<>();
  private final Set<Integer> written = new HashSet<>();

  /** A program names a virtual table only by its address on the connection. */
  private final Set<String> virtualTables = new HashSet<>();

  private final Set<String> losingRows = new HashSet<>();
  private boolean readsTemporary;
  private boolean hasForeignKeyAction;
  private int programs;

  /** The programs after the statement's own are named for their triggers, but for these. */
  private boolean isInForeignKeyAction;

  /**
   * A program's last instructions run first, and take its locks. The only table that they open is
   * {@code sqlite_sequence}, for the counters of {@code AUTOINCREMENT}, which no result shows.
   */
  private boolean isInPrologue;

  private Footprint(Connection connection) {
    this.connection = connection;
  }

  /**
   * Reads the program of a statement that is not running and is no PRAGMA. If arguments are bound,
   * it is the plan for those. SQLite may compile the statement again, and the whole costs as much
   * as several compilations, so ask only where the answer matters
   * (journal/what-a-statement-opens.md).
   */
  public static Footprint of(Statement statement) {
    Footprint footprint = new Footprint(statement.connection());
    statement.forEachInstruction(footprint::note);
    return footprint;
  }

  private void note(Instruction instruction) {
    isInPrologue &= instruction.address() != 0;
    if (isInPrologue) {
      return;
    }
    switch (instruction.opcode()) {
      case "Init" -> isInForeignKeyAction = programs++ > 0 && instruction.p4().isEmpty();
      case "Transaction" -> isInPrologue = true;
      case "OpenRead", "ReopenIdx" -> {
        readsTemporary |= instruction.p3() != MAIN;
        addRootPage(instruction, read);
      }
      case "OpenWrite" -> {
        hasForeignKeyAction |= isInForeignKeyAction;
        addRootPage(instruction, written);
      }
      case "VOpen" -> virtualTables.add(instruction.p4());
      case "Delete" -> losingRows.add(instruction.p4());
      default -> {}
    }
  }

  private static void addRootPage(Instruction instruction, Set<Integer> rootPages) {
    if (instruction.p3() == MAIN && (instruction.p5() & ROOT_IN_REGISTER) == 0) {
      rootPages.add(instruction.p2());
    }
  }

  /** Whether it opens this table or index of the main database for reading. */
  public boolean reads(int rootPage) {
    return read.contains(rootPage);
  }

  /**
   * Whether it opens this table or index of the main database for writing. It may then search it as
   * well. A {@code DELETE} with no condition may empty a table without opening it.
   */
  public boolean writes(int rootPage) {
    return written.contains(rootPage);
  }

  public Set<Integer> readRootPages() {
    return Collections.unmodifiableSet(read);
  }

  public Set<Integer> writtenRootPages() {
    return Collections.unmodifiableSet(written);
  }

  /** The names of the tables in which it deletes, updates or replaces single rows. */
  public Set<String> tablesLosingRows() {
    return Collections.unmodifiableSet(losingRows);
  }

  /** Whether it may run a {@code CASCADE}, {@code SET NULL} or {@code SET DEFAULT}. */
  public boolean hasForeignKeyAction() {
    return hasForeignKeyAction;
  }

  public boolean readsTemporary() {
    return readsTemporary;
  }

  public int countVirtualTables() {
    return virtualTables.size();
  }

  /** Whether it opens any table or index for reading, be it temporary or virtual. */
  public boolean readsAnything() {
    return !read.isEmpty() || readsTemporary || opensVirtualTable();
  }

  /** Whether it reads any virtual table, which may be a table-valued function. */
  public boolean opensVirtualTable() {
    return !virtualTables.isEmpty();
  }

  /** Whether it reads this virtual table, which must exist. Finding out compiles a query of it. */
  public boolean opensVirtualTable(String name) {
    if (!opensVirtualTable()) {
      return false;
    }
    try (Script script = Script.of("SELECT 1 FROM " + Quote.name(name));
        Statement query = requireNonNull(connection.prepareNext(script))) {
      return !Collections.disjoint(virtualTables, of(query).virtualTables);
    }
  }
}
