package dev.flotilla.session;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.HashCode;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a connection remembers of a database between transactions, cached pages aside.
 *
 * <p>A <em>plain</em> schema is the header's settings and the schema table's rows. With virtual
 * tables or the statistics of {@code ANALYZE}, a connection also remembers the rows of some other
 * tables, and SQLite does not notice when those change.
 *
 * @param hash null unless the schema is plain
 * @param virtualTables their names, in lower case
 * @param unindexings of its triggers
 * @param isRemembered whether a page belongs to one of those other tables
 * @param mayHavePartialIndex whether the text of any index says {@code WHERE}
 * @param mayJoinByName whether a view or a trigger may have a {@code USING} join or a natural one
 * @param mayIgnoreCase whether the text of anything says {@code NOCASE}
 * @param mayStoreColumns whether the text of any table says {@code STORED}
 * @param hasBacklog whether it has the view of an {@link IndexBacklog}
 */
record Schema(
    @Nullable HashCode hash,
    ImmutableSet<String> virtualTables,
    ImmutableSet<Unindexing> unindexings,
    IntPredicate isRemembered,
    boolean mayHavePartialIndex,
    boolean mayJoinByName,
    boolean mayIgnoreCase,
    boolean mayStoreColumns,
    boolean hasBacklog) {
  /** One that is malformed or too large to read, so that any page may matter. */
  static final Schema UNKNOWN =
      new Schema(
          null, ImmutableSet.of(), ImmutableSet.of(), _ -> true, true, true, true, true, true);

  boolean isPlain() {
    return hash != null;
  }
}
