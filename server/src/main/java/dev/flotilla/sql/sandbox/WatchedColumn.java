package dev.flotilla.sql.sandbox;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.base.Ascii;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.StoredValueCopies;
import dev.flotilla.sql.schema.TableColumns;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.TextWork;
import dev.flotilla.sqlite.RowUpdate;
import java.util.BitSet;
import java.util.List;

/** A stored column that something relies on, with what {@link StoredColumnCheck} asks about it. */
public final class WatchedColumn {
  private final TableColumns table;
  private final int position;

  /** The ordinary columns that it is computed from. */
  private final BitSet inputs;

  /** Whether it may have a copy that stays as it is even though SQLite knows of the change. */
  private final boolean hasLooseCopy;

  private final boolean isSafeIndirectly;

  private WatchedColumn(
      TableColumns table, int position, boolean hasLooseCopy, List<SetClause> ofTriggers) {
    this.table = table;
    this.position = position;
    BitSet itself = new BitSet();
    itself.set(position);
    this.inputs = table.ordinaryBehind(itself);
    this.hasLooseCopy = hasLooseCopy;
    this.isSafeIndirectly = !table.hasUpdatingKey() && isSafeUnder(ofTriggers);
  }

  public static List<WatchedColumn> allOf(TableColumns table, StoredValueCopies copies) {
    BitSet loose = copies.withLooseCopies(table);
    List<SetClause> ofTriggers = copies.setClausesOfTriggers(table);
    return copies.reliedOn(table).stream()
        .mapToObj(position -> new WatchedColumn(table, position, loose.get(position), ofTriggers))
        .toList();
  }

  /** Whether the update changes it, and none of its inputs. */
  public boolean driftsIn(RowUpdate update) {
    if (!update.changes(position)) {
      return false;
    }
    for (int input = inputs.nextSetBit(0); input >= 0; input = inputs.nextSetBit(input + 1)) {
      if (update.changes(input)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether it may drift under whichever of these clauses is at work. SQLite tells indexes,
   * constraints and triggers of the change if the clause sets an input. If that may not reach every
   * copy, the clause must also show that the change is meant, by setting the input to itself.
   */
  public boolean isSafeUnder(List<SetClause> clauses) {
    TextWork.current().step(clauses.size());
    List<SetClause> own =
        clauses.stream().filter(it -> Ascii.equalsIgnoreCase(it.table(), table.table())).toList();
    return !own.isEmpty()
        && own.stream()
            .map(clause -> table.named(hasLooseCopy ? clause.toThemselves() : clause.columns()))
            .allMatch(inputs::intersects);
  }

  /** Whether it may drift in any update that a trigger or a foreign key can make. */
  public boolean isSafeIndirectly() {
    return isSafeIndirectly;
  }

  public SqlFailure refusal() {
    return SQLITE_CONSTRAINT.because(
        ("this write would change the stored column %s.%s though its inputs stay the same, and an"
                + " index, a constraint, a trigger or a virtual table relies on its value. %s")
            .formatted(table.table(), table.name(position), table.remedy()));
  }
}
