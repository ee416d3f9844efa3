package dev.flotilla.edge.live;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.protocol.TableAction;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.change.TableChange;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.TableRules;
import java.util.Collection;

/** The tables that a listener has asked for, and that its token may read. */
public final class TableFilter {
  /** What a name takes beside its letters. */
  private static final long NAME_BYTES = 80;

  private final Grant grant;

  /** In lower case. Empty stands for all. */
  private final ImmutableSet<String> wanted;

  /** Throws {@code FORBIDDEN} if it names a table that the token may not read. */
  public TableFilter(Grant grant, Collection<String> tables) {
    this.grant = grant;
    this.wanted = tables.stream().map(Ascii::toLowerCase).collect(toImmutableSet());
    for (String table : wanted) {
      if (!mayRead(table)) {
        throw Code.FORBIDDEN.because("the token lacks data_read on " + table);
      }
    }
  }

  /** Roughly what it keeps of the heap, beyond the text of its request. */
  public long heapBytes() {
    return NAME_BYTES * (wanted.size() + grant.getTableRules().getOnTableCount());
  }

  boolean passes(TableChange change) {
    String table = Ascii.toLowerCase(change.getTable());
    return wanted.isEmpty() ? mayRead(table) : wanted.contains(table);
  }

  private boolean mayRead(String table) {
    TableRules rules = grant.getTableRules();
    int actions = rules.getOnAll() | rules.getOnTableOrDefault(table, 0);
    return !grant.hasTableRules() || (actions & TableAction.DATA_READ.bit) != 0;
  }
}
