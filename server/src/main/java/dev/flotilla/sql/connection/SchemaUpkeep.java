package dev.flotilla.sql.connection;

import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.List;

/**
 * What our own work on a database's schema, such as an upgrade of indexes, needs of a connection.
 */
public final class SchemaUpkeep {
  private final Connection connection;
  private final Sandbox sandbox;
  private final Freshness freshness;
  private final Definitions definitions;
  private final Transaction transaction;
  private final DatabaseFile file;
  private int lastFleetLevel;

  SchemaUpkeep(
      Connection connection,
      Sandbox sandbox,
      Freshness freshness,
      Definitions definitions,
      Transaction transaction) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.freshness = freshness;
    this.definitions = definitions;
    this.transaction = transaction;
    this.file = sandbox.database();
  }

  void beginStream(int fleetLevel) {
    lastFleetLevel = fleetLevel;
  }

  public boolean mayHaveIndexLists() {
    return freshness.schema().hasBacklog();
  }

  /** For a schema that is too large to read from its pages, a closer look that copies nothing. */
  public boolean isSeenToLackIndexLists() {
    return freshness.schema().isUnknown()
        && !transaction.whileCompiling(definitions::mayHaveIndexLists);
  }

  /** The definitions of the main database, with the open transaction's changes. */
  public List<Definition> definitions() {
    return transaction.whileCompiling(() -> {
      definitions.refresh(/* needsMain= */ true);
      return definitions.main();
    });
  }

  /** Takes full note of a change of the schema that this stream has committed. */
  public void reloadSchema() {
    freshness.onCutShort();
    var _ =
        transaction.whileCompiling(() -> {
          freshness.beforeStatement();
          return true;
        });
  }

  public boolean isUpgradeDue() {
    int fleetLevel = file.fleetLevel();
    if (fleetLevel != lastFleetLevel && !transaction.isOpen()) {
      // The schema may have changed since this stream's last statement.
      reloadSchema();
      lastFleetLevel = fleetLevel;
    }
    return file.seenSchema().isUpgradeDue(fleetLevel);
  }

  /** Whether the next transactions are an upgrade's, which computes by the fleet's edition. */
  public void setUpgrading(boolean upgrading) {
    sandbox.terms().setUpkeep(upgrading);
    file.setUpgrading(upgrading);
  }

  /**
   * Runs a write of ours that may edit the schema's table, fires no trigger and counts no row. The
   * open transaction must have the write lock, and must have raised the schema's version.
   */
  public void runUnchecked(String sql) {
    writeUnchecked(() -> connection.executeUnchecked(sql));
  }

  /**
   * Like {@link #runUnchecked}, for a write of an ordinary table, which is cheaper in a large
   * schema.
   */
  public void updateUnchecked(String sql) {
    writeUnchecked(() -> connection.updateUnchecked(sql));
  }

  private void writeUnchecked(Runnable write) {
    transaction.beginCompiling();
    try {
      freshness.onDefining(/* inMain= */ true);
      write.run();
    } catch (SqliteException e) {
      throw transaction.failCompiling(e, /* wasInTransaction= */ true);
    } finally {
      sandbox.relax();
    }
  }

  public void withShortReals(Runnable work) {
    connection.withShortReals(work);
  }

  public void withFirstEdition(Runnable work) {
    connection.withFirstEdition(work);
  }
}
