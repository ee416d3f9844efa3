package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.base.Ascii;
import dev.flotilla.sql.connection.Prepared;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sqlite.program.Footprint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a {@code DROP TABLE} never changes the rows of a table that stays. With foreign
 * keys on, SQLite first deletes the dropped table's rows, with their {@code ON DELETE} actions, and
 * so the rebuild of a parent would empty its children.
 *
 * <p>Such a change commits only if its transaction drops the changed tables too, and until then no
 * other statement may use them.
 */
final class DroppedParents {
  private boolean isUndoing;
  private @Nullable Traits drop;
  private long changesBeforeDrop;

  /** The tables that a DROP has changed, each with the dropped table. Names are in lower case. */
  private final Map<String, String> changed = new LinkedHashMap<>();

  void onStarted(Runner runner) {
    Prepared started = runner.started();
    isUndoing = started.kind().rollsBack();
    drop = null;
    if (!runner.transaction().isOpen()) {
      changed.clear();
    }
    if (started.kind() == Kind.DROP) {
      drop = started.traits();
      changesBeforeDrop = runner.numbers().getTotalChanges();
      runner.checkCommitOfStarted(() -> beforeOwnCommit(runner));
    } else if (!changed.isEmpty() && !isUndoing && wouldKeepChanges(runner, started)) {
      SqlFailure failure = refusal();
      changed.clear();
      runner.dropUnstarted();
      runner.transaction().lose(failure);
      throw failure;
    }
  }

  void onFinished(Runner runner) {
    if (isUndoing) {
      // No savepoint can be younger than the changes.
      changed.clear();
    }
    noteDrop(runner, /* isDone= */ true, hasWrittenUnseen(runner));
  }

  /** A virtual table may keep its changes in memory until the commit. Only SQLite counts those. */
  private boolean hasWrittenUnseen(Runner runner) {
    return drop != null
        && runner.transaction().isOpen()
        && runner.numbers().getTotalChanges() - changesBeforeDrop > runner.rowsSeenOfDrop();
  }

  /** A trigger's {@code FAIL} stops a DROP halfway, and still commits. */
  private void beforeOwnCommit(Runner runner) {
    noteDrop(runner, runner.isCommittingDefinition(), /* hasWrittenUnseen= */ false);
    if (!changed.isEmpty()) {
      throw refusal();
    }
  }

  private void noteDrop(Runner runner, boolean isDone, boolean hasWrittenUnseen) {
    if (drop == null || drop.writtenTables().names().isEmpty()) {
      return;
    }
    Set<String> written = drop.writtenTables().names();
    boolean isStored = drop.editsMainSchema();
    String dropped = isStored ? Ascii.toLowerCase(written.iterator().next()) : "a temporary table";
    for (String table : written) {
      if (runner.hasDropChanged(table) || (hasWrittenUnseen && isVirtual(table, runner))) {
        changed.putIfAbsent(Ascii.toLowerCase(table), dropped);
      }
    }
    if (isStored && isDone) {
      changed.remove(dropped);
    }
  }

  /** Whether the statement may commit a changed table, or write, rename or read one. */
  private boolean wouldKeepChanges(Runner runner, Prepared started) {
    if (started.kind().controlsTransaction()
        || started.traits().writtenTables().names().stream().anyMatch(this::isChanged)) {
      return true;
    }
    List<Definition> parts =
        runner.upkeep().definitions().stream().filter(it -> isChanged(it.table())).toList();
    return runner.testPlanOfStarted(plan -> parts.stream().anyMatch(it -> reads(plan, it)));
  }

  private static boolean isVirtual(String table, Runner runner) {
    return runner.upkeep().definitions().stream()
        .anyMatch(it -> it.isVirtualTable() && it.name().equals(table));
  }

  private boolean isChanged(String table) {
    return changed.containsKey(Ascii.toLowerCase(table));
  }

  private static boolean reads(Footprint plan, Definition part) {
    return part.isVirtualTable()
        ? plan.opensVirtualTable(part.name())
        : plan.reads(part.rootPage());
  }

  private SqlFailure refusal() {
    Map.Entry<String, String> first = changed.entrySet().iterator().next();
    return SQLITE_CONSTRAINT.because(
        ("dropping %1$s would change rows of %2$s through an ON DELETE action. To lose them, first"
                + " delete the rows of %1$s, or drop %2$s. To keep them, %3$s")
            .formatted(first.getValue(), first.getKey(), ForeignKeysPragma.REMEDY));
  }
}
