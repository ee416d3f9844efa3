package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sql.text.TriggerText;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds the rows that a {@link Push} drops, or deletes and puts back, at the cost of other rows. A
 * {@code REPLACE} fires no trigger for its delete, a replica with foreign keys off has kept the
 * children, and its push says neither.
 */
final class ReplacedRows {
  /** A table whose deletes set something off. */
  private record Watched(String reaction, RowIdentities identities) {}

  private final OwnStatements sql;
  private final BooleanSupplier keepsKeys;
  private final Map<String, Optional<Watched>> watched = new HashMap<>();
  private final Map<String, Boolean> keepers = new HashMap<>();

  /** By table, the identities of the rows whose deletes changed other rows. */
  private final SetMultimap<String, HashCode> deleted = HashMultimap.create();

  private final Set<String> dropped = new LinkedHashSet<>();
  private List<HashCode> deleting = List.of();
  private TextTally watchedTexts = new TextTally();

  ReplacedRows(OwnStatements sql, BooleanSupplier keepsKeys) {
    this.keepsKeys = keepsKeys;
    this.sql = sql;
  }

  void beforeDelete(PushedChange change, PushedTable table) {
    deleting = watch(table).map(it -> it.identities().of(change)).orElse(List.of());
  }

  /** The step has changed other rows than its own. */
  void onSideEffect(PushedChange change) {
    if (change.kind() == Kind.DROP_TABLE) {
      dropped.add(change.table());
    } else if (change.kind() == Kind.DELETE) {
      deleted.putAll(change.table(), deleting);
    }
  }

  void afterInsert(PushedChange change, PushedTable table) {
    if (!deleted.containsKey(table.name())) {
      return;
    }
    watch(table)
        .filter(it -> !Collections.disjoint(deleted.get(table.name()), it.identities().of(change)))
        .ifPresent(it -> refuse(table.name(), it.reaction()));
  }

  /** The app's own deletes have run the table's triggers in the replica, as they have here. */
  void onEndOfDeletes(PushedTable table) {
    if (deleted.containsKey(table.name()) && deleteAction(table.name()).isEmpty()) {
      deleted.removeAll(table.name());
    }
  }

  /**
   * Whether to leave out the delete of an upsert that a pull has split, for its children's sake. If
   * that pull has run a trigger that writes, the push has its wrong changes too.
   */
  boolean mayKeepRow(PushedTable table) {
    return keepers.computeIfAbsent(
        table.name(),
        name ->
            deleteAction(name).isPresent()
                && table.triggers().stream()
                    .map(it -> TriggerText.of(it.sql()))
                    .filter(it -> !it.event().equals("UPDATE"))
                    .flatMap(it -> it.statements().stream())
                    .allMatch(it -> new SqlTokens(it).isAt("SELECT")));
  }

  void onSchemaChange() {
    keepers.clear();
    watched.clear();
    watchedTexts = new TextTally();
  }

  void beforeCommit() {
    dropped.forEach(it -> deleteAction(it).ifPresent(action -> refuse(it, action)));
  }

  private Optional<Watched> watch(PushedTable table) {
    return watched.computeIfAbsent(
        table.name(),
        name ->
            deleteAction(name)
                .or(() -> deleteTrigger(table))
                .map(it ->
                    new Watched(
                        it,
                        new RowIdentities(
                            table,
                            tellingIndexes(table),
                            keepsKeys.getAsBoolean(),
                            sql,
                            watchedTexts))));
  }

  /** The children of a key that does not come back have lost their parent in the replica too. */
  private List<String> tellingIndexes(PushedTable table) {
    return deleteTrigger(table)
            .or(() -> DeleteActions.childByOtherKey(table.name(), sql))
            .isPresent()
        ? table.uniqueIndexes(sql)
        : table.keyIndex().stream().toList();
  }

  private Optional<String> deleteAction(String table) {
    return DeleteActions.childOf(table, sql).map(child -> "the ON DELETE action of " + child);
  }

  private static Optional<String> deleteTrigger(PushedTable table) {
    return table.triggers().stream()
        .filter(it -> TriggerText.of(it.sql()).event().equals("DELETE"))
        .map(it -> "the trigger " + it.name())
        .findFirst();
  }

  private static void refuse(String table, String reaction) {
    throw SQLITE_CONSTRAINT.because(
        ("replacing a row of %s, or dropping it, would run %s, which the replica may not have run;"
                + " update the row instead, and leave its key alone")
            .formatted(table, reaction));
  }
}
