package dev.flotilla.sql.schema;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.SqlFunction;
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
 * @param rememberedPages the pages of those other tables
 * @param mayHavePartialIndex whether the text of any index says {@code WHERE}
 * @param mayJoinByName whether a view or a trigger may have a {@code USING} join or a natural one
 * @param mayStorePatterns whether the text of any table or index says {@code LIKE} or {@code GLOB}
 * @param mayStoreRegularExpressions whether any such text says {@code REGEXP}, or that of a view
 *     which a virtual table may read
 * @param mayHaveDoubtfulWords false if it surely has no {@link DoubtfulWords}
 * @param mayEmbedJson whether a table or an index names a function that tells JSON from other text
 * @param mayIgnoreCase whether the text of anything says {@code NOCASE}
 * @param withStored the tables whose text says {@code STORED}, in any case
 * @param hasBacklog whether it has a view of the {@link IndexLists}
 * @param functions the added functions that its text mentions
 */
public record Schema(
    @Nullable HashCode hash,
    ImmutableSet<String> virtualTables,
    ImmutableSet<Unindexing> unindexings,
    ImmutableSet<Integer> rememberedPages,
    boolean mayHavePartialIndex,
    boolean mayJoinByName,
    boolean mayStorePatterns,
    boolean mayStoreRegularExpressions,
    boolean mayHaveDoubtfulWords,
    boolean mayEmbedJson,
    boolean mayIgnoreCase,
    ImmutableSortedSet<String> withStored,
    boolean hasBacklog,
    ImmutableSet<SqlFunction> functions) {
  private static final int PAGE_ENTRY_BYTES = 32;

  /** A schema that is malformed or too large to read, so that any page may matter. */
  public static final Schema UNKNOWN =
      new Schema(
          null,
          ImmutableSet.of(),
          ImmutableSet.of(),
          ImmutableSet.of(),
          true,
          true,
          true,
          true,
          true,
          true,
          true,
          ImmutableSortedSet.of(),
          true,
          ImmutableSet.of());

  @SuppressWarnings("ReferenceEquality") // There is one instance.
  public boolean isUnknown() {
    return this == UNKNOWN;
  }

  public boolean isRemembered(int page) {
    return isUnknown() || rememberedPages.contains(page);
  }

  /** What its names and pages take of the heap. */
  public long heapBytes() {
    long bytes = (long) PAGE_ENTRY_BYTES * rememberedPages.size();
    if (virtualTables.isEmpty() && withStored.isEmpty() && unindexings.isEmpty()) {
      return bytes;
    }
    for (String name : Iterables.concat(virtualTables, withStored)) {
      bytes += TextTally.bytesOf(name);
    }
    for (Unindexing each : unindexings) {
      bytes += TextTally.bytesOf(each.trigger()) + TextTally.bytesOf(each.table());
    }
    return bytes;
  }

  public boolean mayStoreColumns() {
    return isUnknown() || !withStored.isEmpty();
  }

  public boolean mayStoreColumnsIn(String table) {
    return isUnknown() || withStored.contains(table);
  }

  public boolean isPlain() {
    return hash != null;
  }
}
