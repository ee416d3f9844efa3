package dev.flotilla.sql.sandbox;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.sql.text.TextTally;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** What the names and the root pages of a main database stand for. Names are in lower case. */
public final class TableNames {
  enum Role {
    ORDINARY,
    VIRTUAL,
    VIEW,
    /** SQLite's table of definitions, which every token may read. */
    SCHEMA,
    /**
     * The table tells of other tables' rows, or is kept by SQLite or by us, so no rule reaches it.
     */
    INTERNAL,
    /** A table that is yet to be made, a table-valued function, or a name from a WITH clause. */
    UNDEFINED
  }

  private static final int SCHEMA_ROOT_PAGE = 1;
  private static final ImmutableSet<String> SCHEMA_TABLES =
      ImmutableSet.of("sqlite_master", "sqlite_schema");

  /** The endings of the tables behind full-text tables and R-trees. */
  private static final ImmutableSet<String> SHADOWS =
      ImmutableSet.of(
          "config",
          "content",
          "data",
          "docsize",
          "idx",
          "node",
          "parent",
          "rowid",
          "segdir",
          "segments",
          "stat");

  private final Map<String, Role> roles = new HashMap<>();
  private final Map<Integer, String> owners = new HashMap<>();
  private final Set<String> withTriggers = new HashSet<>();
  private long heapBytes;

  public TableNames(List<Definition> definitions) {
    owners.put(SCHEMA_ROOT_PAGE, "sqlite_master");
    for (Definition definition : definitions) {
      String table = Ascii.toLowerCase(definition.table());
      heapBytes += TextTally.bytesOf(table);
      if (definition.rootPage() != 0) {
        owners.put(definition.rootPage(), table);
      }
      if (definition.type().equals("table")) {
        roles.put(table, definition.isOrdinaryTable() ? Role.ORDINARY : Role.VIRTUAL);
      } else if (definition.type().equals("view")) {
        boolean isOurs = IndexLists.isList(definition.sql());
        roles.put(table, isOurs ? Role.INTERNAL : Role.VIEW);
      } else if (definition.type().equals("trigger")) {
        withTriggers.add(table);
      }
    }
  }

  public long heapBytes() {
    return heapBytes;
  }

  Role roleOf(String name) {
    if (SCHEMA_TABLES.contains(name)) {
      return Role.SCHEMA;
    }
    return name.startsWith("sqlite_") || isShadow(name, owner -> roles.get(owner) == Role.VIRTUAL)
        ? Role.INTERNAL
        : roles.getOrDefault(name, Role.UNDEFINED);
  }

  boolean hasTrigger(String table) {
    return withTriggers.contains(table);
  }

  /** Whether SQLite, a virtual table or we keep it, and not the tenant. */
  public boolean isInternal(Definition definition) {
    return roleOf(Ascii.toLowerCase(definition.name())) == Role.INTERNAL;
  }

  /** Whether it is one of the tables behind a virtual table. */
  public static boolean isShadow(String name, Predicate<String> isVirtual) {
    int end = name.lastIndexOf('_');
    return end >= 0
        && SHADOWS.contains(name.substring(end + 1))
        && isVirtual.test(name.substring(0, end));
  }

  /** The table that has this b-tree, as its own or as an index. */
  String ownerOf(int rootPage) {
    String table = owners.get(rootPage);
    if (table == null) {
      throw Needs.refuse("it cannot be told which tables this statement opens");
    }
    return table;
  }
}
