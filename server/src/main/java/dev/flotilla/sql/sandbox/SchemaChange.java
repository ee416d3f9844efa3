package dev.flotilla.sql.sandbox;

import static dev.flotilla.protocol.TableAction.DATA_ADD;
import static dev.flotilla.protocol.TableAction.DATA_DELETE;
import static dev.flotilla.protocol.TableAction.DATA_READ;
import static dev.flotilla.protocol.TableAction.DATA_UPDATE;
import static dev.flotilla.protocol.TableAction.SCHEMA_ADD;
import static dev.flotilla.protocol.TableAction.SCHEMA_DELETE;
import static dev.flotilla.protocol.TableAction.SCHEMA_UPDATE;
import static dev.flotilla.sql.sandbox.Needs.refuse;

import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.action.Action;
import java.util.List;
import java.util.Optional;

/**
 * What a CREATE, an ALTER or a DROP needs besides the rows that it touches. A definition outlasts
 * its statement, so none may lead to rows that the token could not have reached itself.
 */
final class SchemaChange {
  private final SqlTokens tokens;
  private final List<Guard.Report> reports;
  private final Needs needs;
  private final boolean namesOperations;

  /** The SQL is in lower case, and has compiled. */
  SchemaChange(String sql, List<Guard.Report> reports, Needs needs) {
    this.tokens = SqlTokens.ofStatement(sql);
    this.reports = reports;
    this.needs = needs;
    this.namesOperations = sql.contains(StoredOperations.TABLE);
  }

  void addNeeds() {
    switch (tokens.next() + " " + tokens.next()) {
      case "create table" -> {
        first(Action.CREATE_TABLE).ifPresent(it -> needs.add(it.subject(), SCHEMA_ADD));
        addParents();
      }
      case "create index", "create unique" ->
          first(Action.CREATE_INDEX).ifPresent(it -> needs.add(it.detail(), SCHEMA_ADD));
      // Other tokens will run a view's or a trigger's SQL, with their own rights.
      case "create view" -> {
        first(Action.MAINTAIN).ifPresent(it -> needs.add(it.subject(), SCHEMA_ADD));
        needs.addOnAll(DATA_READ);
      }
      case "create trigger" -> {
        if (namesOperations) {
          throw refuse(
              "a token for tables cannot make a trigger that names " + StoredOperations.TABLE);
        }
        first(Action.MAINTAIN).ifPresent(it -> needs.add(it.detail(), SCHEMA_ADD));
        needs.addOnAll(DATA_READ, DATA_ADD, DATA_UPDATE, DATA_DELETE);
      }
      case "alter table" -> addAlteration();
      case "drop table", "drop view" ->
          first(Action.DROP).ifPresent(it -> needs.add(it.subject(), SCHEMA_DELETE));
      case "drop index", "drop trigger" ->
          first(Action.DROP).ifPresent(it -> needs.add(it.detail(), SCHEMA_DELETE));
      default -> throw refuse("a token for tables cannot make anything temporary or virtual");
    }
  }

  private void addAlteration() {
    String table =
        first(Action.MAINTAIN)
            .orElseThrow(() -> refuse("a token for tables cannot run this ALTER TABLE"))
            .detail();
    // A new column's constraints are tried on the rows.
    needs.add(table, SCHEMA_UPDATE, DATA_READ);
    do {
      tokens.next();
    } while (tokens.skip("."));
    if (tokens.skip("add")) {
      addParents();
      return;
    }
    // Under a new name, the rows would come under other rules.
    needs.add(table, DATA_ADD, DATA_UPDATE, DATA_DELETE);
    if (tokens.skip("rename", "to")) {
      needs.add(tokens.nextName(), SCHEMA_ADD);
    }
  }

  /** A foreign key tells which keys its parent has, and keeps the parent's rows from going. */
  private void addParents() {
    while (!tokens.isAt("")) {
      if (tokens.next().equals("references")) {
        needs.add(tokens.nextName(), DATA_READ);
      }
    }
  }

  /** Empty if IF EXISTS or IF NOT EXISTS leaves the statement nothing to do. */
  private Optional<Guard.Report> first(Action action) {
    return reports.stream().filter(report -> report.action() == action).findFirst();
  }
}
