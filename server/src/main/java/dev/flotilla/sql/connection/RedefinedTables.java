package dev.flotilla.sql.connection;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.flotilla.change.TableChanges;
import dev.flotilla.sql.sandbox.TableNames;
import dev.flotilla.sql.schema.Definition;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the tables and views that a commit creates, alters or drops, whatever statement did it. */
final class RedefinedTables {
  private final Backing backing;
  private final @Nullable Set<Definition> before;

  /**
   * Make it before the commit. Nobody need listen yet, since the first listener may come before it
   * is applied.
   */
  RedefinedTables(Backing backing) {
    this.backing = backing;
    this.before = read(backing);
  }

  TableChanges afterCommit() {
    Set<Definition> after = before == null ? null : read(backing);
    if (before == null || after == null) {
      return TableChanges.UNKNOWN;
    }
    List<Definition> changed = List.copyOf(Sets.symmetricDifference(before, after));
    // A table passes for a shadow only if it comes or goes with its virtual table.
    TableNames names = new TableNames(changed);
    return TableChanges.named(
        changed.stream()
            .filter(it -> !names.isInternal(it))
            .map(Definition::name)
            .distinct()
            .toList());
  }

  /** Null if the schema cannot be read now, which must not fail a commit that SQLite has made. */
  private static @Nullable ImmutableSet<Definition> read(Backing backing) {
    List<Definition> all;
    try {
      all = SchemaReader.definitions(backing);
    } catch (RuntimeException _) {
      return null;
    }

    return all.stream()
        .filter(it -> it.type().equals("table") || it.type().equals("view"))
        .collect(toImmutableSet());
  }
}
