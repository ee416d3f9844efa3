package dev.flotilla.sqlite.action;

import dev.flotilla.sqlite.ffi.Memory;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link RowCounts} of each table of the main database. It is off until it is started. */
public final class RowsByTable {
  private @Nullable Map<String, RowCounts> tables;

  /** A statement changes many rows of one table, so its name is decoded once. */
  private long lastNameAddress;

  private @Nullable RowCounts last;

  public RowsByTable() {}

  /** Call it before each statement. */
  public void restart(boolean on) {
    tables = on ? new HashMap<>() : null;
    last = null;
  }

  public boolean isOn() {
    return tables != null;
  }

  /** The name must be spelled as in the schema. */
  public RowCounts of(String table) {
    RowCounts counts = tables == null ? null : tables.get(table);
    return counts == null ? new RowCounts() : counts;
  }

  /** The tables whose rows have changed. */
  public Set<String> names() {
    return tables == null ? Set.of() : Collections.unmodifiableSet(tables.keySet());
  }

  public void add(Action action, long nameAddress) {
    if (tables == null) {
      return;
    }
    if (last == null || nameAddress != lastNameAddress) {
      last = tables.computeIfAbsent(Memory.getString(nameAddress), _ -> new RowCounts());
      lastNameAddress = nameAddress;
    }
    last.add(action, /* inMain= */ true);
  }
}
