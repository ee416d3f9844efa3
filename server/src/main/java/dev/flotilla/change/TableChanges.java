package dev.flotilla.change;

import dev.flotilla.wire.change.CommitNotice;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.change.TableChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The tables that some statements have changed. Immutable. */
public final class TableChanges {
  public static final TableChanges NONE = new TableChanges(List.of(), false);

  /** Any table may have changed. */
  public static final TableChanges UNKNOWN = new TableChanges(List.of(), true);

  /** More count as {@link #UNKNOWN}, which bounds the work that each statement adds. */
  private static final int MAX_TABLES = 256;

  /** What a table takes of the heap, beside the letters of its name. */
  private static final int TABLE_BYTES = 96;

  private final List<TableChange> tables;
  private final boolean unknown;

  private TableChanges(List<TableChange> tables, boolean unknown) {
    this.tables = tables;
    this.unknown = unknown;
  }

  /** No table may be named twice. */
  public static TableChanges of(List<TableChange> tables) {
    if (tables.isEmpty()) {
      return NONE;
    }
    return tables.size() > MAX_TABLES ? UNKNOWN : new TableChanges(List.copyOf(tables), false);
  }

  /** For tables whose rows were not counted. */
  public static TableChanges named(Collection<String> names) {
    return of(names.stream().map(name -> TableChange.newBuilder().setTable(name).build()).toList());
  }

  public TableChanges plus(TableChanges other) {
    if (unknown || other.unknown) {
      return UNKNOWN;
    }
    if (tables.isEmpty()) {
      return other;
    }
    TableChanges sum = this;
    for (int i = 0; i < other.tables.size() && !sum.unknown; i++) {
      sum = sum.with(other.tables.get(i));
    }
    return sum;
  }

  public long heapBytes() {
    return heapBytes(tables);
  }

  static long heapBytes(List<TableChange> tables) {
    long bytes = 0;
    for (int i = 0; i < tables.size(); i++) {
      bytes += TABLE_BYTES + 2L * tables.get(i).getTable().length();
    }
    return bytes;
  }

  public CommitNotice toNotice(ContentId content) {
    return CommitNotice.newBuilder()
        .setContent(content)
        .addAllTables(tables)
        .setUnknown(unknown)
        .build();
  }

  public static boolean hasCounts(TableChange change) {
    return change.getInserted() + change.getUpdated() + change.getDeleted() > 0;
  }

  /** A table has counts only if all of its changes have, or they would pass for the whole. */
  private TableChanges with(TableChange change) {
    int at = 0;
    while (at < tables.size() && !tables.get(at).getTable().equals(change.getTable())) {
      at++;
    }
    if (at < tables.size() && !hasCounts(tables.get(at))) {
      return this;
    }
    List<TableChange> all = new ArrayList<>(tables);
    if (at == all.size()) {
      all.add(change);
    } else {
      all.set(at, hasCounts(change) ? sum(all.get(at), change) : change);
    }
    return of(all);
  }

  private static TableChange sum(TableChange one, TableChange other) {
    return one.toBuilder()
        .setInserted(one.getInserted() + other.getInserted())
        .setUpdated(one.getUpdated() + other.getUpdated())
        .setDeleted(one.getDeleted() + other.getDeleted())
        .build();
  }
}
