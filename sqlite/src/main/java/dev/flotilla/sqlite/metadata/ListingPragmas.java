package dev.flotilla.sqlite.metadata;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Supervisor;
import dev.flotilla.sqlite.TableFunction;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.file.MemoryFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.util.List;

/**
 * The pragmas that list what is registered on a connection. Modules, functions and collations are
 * registered when a statement or a schema first needs them, so SQLite's own lists, and their order,
 * show what the connection did before. These tables give the lists of a new connection instead.
 */
public final class ListingPragmas {
  private static final String TABLE_PREFIX = "pragma_";
  private static final double COST = 1000;
  private static final ImmutableSet<String> TEXT_COLUMNS = ImmutableSet.of("name", "type", "enc");
  private static final ImmutableMap<String, List<String>> COLUMNS =
      ImmutableMap.of(
          "collation_list", List.of("seq", "name"),
          "function_list", List.of("name", "builtin", "type", "enc", "narg", "flags"),
          "module_list", List.of("name"));

  /** These tables hide SQLite's tables of the same names. */
  public static final ImmutableList<TableFunction> TABLES =
      COLUMNS.entrySet().stream()
          .map(listing -> table(listing.getKey(), listing.getValue()))
          .collect(toImmutableList());

  private ListingPragmas() {}

  private static TableFunction table(String pragma, List<String> columns) {
    return new TableFunction(
        TABLE_PREFIX + pragma,
        columns,
        List.of(),
        COST,
        (asker, _) -> new Rows(columns, askNewConnection(asker, pragma)));
  }

  private static List<List<String>> askNewConnection(Connection asker, String pragma) {
    try (Connection fresh = asker.openAnother(new Blank(asker.supervisor().functions()));
        Statement listing = fresh.prepare("PRAGMA " + pragma)) {
      return listing.textRows().stream()
          .filter(row -> !row.getFirst().startsWith(TABLE_PREFIX))
          .toList();
    } finally {
      asker.enter();
    }
  }

  private static final class Rows implements TableFunction.Rows {
    private final List<String> columns;
    private final List<List<String>> rows;
    private int current = -1;

    Rows(List<String> columns, List<List<String>> rows) {
      this.columns = columns;
      this.rows = rows;
    }

    @Override
    public boolean next() {
      return ++current < rows.size();
    }

    @Override
    public void column(int column, FunctionResult result) {
      String value = rows.get(current).get(column);
      if (TEXT_COLUMNS.contains(columns.get(column))) {
        result.setText(value);
      } else {
        result.setLong(Long.parseLong(value));
      }
    }

    @Override
    public long rowid() {
      return current + 1L;
    }
  }

  /** An empty database, on which only our own pragma runs. */
  private record Blank(FunctionLibrary functions, VfsFile database) implements Supervisor {
    Blank(FunctionLibrary functions) {
      this(functions, new MemoryFile());
    }

    @Override
    public VfsFile createTemporaryFile() {
      return new MemoryFile();
    }

    @Override
    public boolean authorize(Action action, String subject, String detail, String schema) {
      return true;
    }

    @Override
    public void checkProgress() {}

    @Override
    public void checkAllocation(long bytes) {}

    @Override
    public void allocated(long bytes) {}
  }
}
