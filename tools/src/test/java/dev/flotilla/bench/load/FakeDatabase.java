package dev.flotilla.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** A SQLite database in memory that runs the generator's pipelines, each as one transaction. */
final class FakeDatabase implements AutoCloseable {
  private final Connection connection;

  FakeDatabase() throws SQLException {
    connection = DriverManager.getConnection("jdbc:sqlite::memory:?foreign_keys=on");
    connection.setAutoCommit(false);
  }

  /** Unless it is to {@code keep} the changes, it answers as usual and then rolls them back. */
  void run(JsonNode pipeline, ObjectNode answer, boolean keep) throws SQLException {
    JsonNode request = pipeline.get("requests").get(0);
    ObjectNode result =
        answer.putArray("results").addObject().putObject("response").putObject("result");
    if (request.has("stmt")) {
      execute(request.get("stmt"), result);
    } else {
      result.putArray("step_errors");
      ArrayNode steps = result.putArray("step_results");
      for (JsonNode step : request.at("/batch/steps")) {
        execute(step.get("stmt"), steps.addObject());
      }
    }
    if (keep) {
      connection.commit();
    } else {
      connection.rollback();
    }
  }

  private void execute(JsonNode stmt, ObjectNode result) throws SQLException {
    result.put("affected_row_count", 0).putArray("cols");
    ArrayNode rows = result.putArray("rows");
    String sql = stmt.get("sql").asText();
    if (sql.startsWith("BEGIN") || sql.equals("COMMIT")) {
      return;
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      int position = 1;
      for (JsonNode argument : stmt.get("args")) {
        JsonNode value = argument.get("value");
        boolean integer = argument.get("type").asText().equals("integer");
        statement.setObject(position++, integer ? (Object) value.asLong() : value.asText());
      }
      if (statement.execute()) {
        copy(statement.getResultSet(), rows);
      }
    }
  }

  private static void copy(ResultSet from, ArrayNode rows) throws SQLException {
    while (from.next()) {
      ArrayNode row = rows.addArray();
      for (int column = 1; column <= from.getMetaData().getColumnCount(); column++) {
        Object value = from.getObject(column);
        String type = value instanceof String ? "text" : "integer";
        row.addObject().put("type", type).put("value", value.toString());
      }
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
