package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;

import com.google.common.base.Ascii;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.TableColumns;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.program.WrittenJson;
import java.util.BitSet;
import java.util.List;

/**
 * Refuses a write that would leave its row out of an index. If {@code j} is written as {@code
 * json('[1]')}, an index on {@code json_array(j)} files the row under {@code [[1]]}. Once the row
 * is stored, {@code j} is plain text, and SQLite looks for it under {@code ["[1]"]}.
 */
final class JsonIndexCheck {
  private static final String OF_TEXT =
      "this statement may write %1$s.%2$s as JSON, which the index %3$s would embed now"
          + " and take for a string later, and so miss the row. Write the value as plain"
          + " text, with || '' after it, CAST it to a number's type, or put json(%2$s) in"
          + " the indexed expression";
  private static final String OF_SUBTYPE =
      "this statement may write %1$s.%2$s with a subtype, which is not stored, so the index %3$s"
          + " would miss the row. Write unhex(hex(...)) of the value, or keep subtype() out of the"
          + " index";

  private JsonIndexCheck() {}

  static void check(Prepared write, Definitions definitions) {
    for (WrittenJson.Row row : WrittenJson.in(write.statement(), write.traits().readsJsonTable())) {
      definitions.refresh(/* needsMain= */ true);
      List<Definition> schema = row.isInMain() ? definitions.main() : definitions.temporary();
      schema.stream()
          .filter(it -> it.isOrdinaryTable() && it.rootPage() == row.rootPage())
          .forEach(table -> check(table, row, schema));
    }
  }

  private static void check(Definition table, WrittenJson.Row row, List<Definition> schema) {
    TableColumns columns = new TableColumns(table.name(), table.sql());
    for (Definition index : schema) {
      if (index.isIndex()
          && Ascii.equalsIgnoreCase(index.table(), table.name())
          && (row.isText() || callsSubtype(table) || callsSubtype(index))) {
        BitSet embedded = columns.embeddedBy(index);
        embedded.and(columns.inFields(row.fields(), row.hasRowid()));
        if (!embedded.isEmpty()) {
          throw SQLITE_ERROR.because(
              (row.isText() ? OF_TEXT : OF_SUBTYPE)
                  .formatted(table.name(), columns.name(embedded.nextSetBit(0)), index.name()));
        }
      }
    }
  }

  private static boolean callsSubtype(Definition definition) {
    for (SqlTokens tokens = new SqlTokens(definition.sql()); !tokens.isAt(""); ) {
      if (tokens.skip("TABLE") || tokens.skip("REFERENCES") || tokens.skip("ON")) {
        tokens.next();
      } else if (tokens.nextName().equals("subtype") && tokens.isAt("(")) {
        return true;
      }
    }
    return false;
  }
}
