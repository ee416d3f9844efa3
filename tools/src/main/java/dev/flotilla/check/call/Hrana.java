package dev.flotilla.check.call;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.client.Answer;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON of sockets and cursors, for statements whose arguments and results are integers. */
public final class Hrana {
  public static final ObjectMapper JSON = new ObjectMapper();

  private Hrana() {}

  static void putStatement(ObjectNode parent, Sql sql) {
    ArrayNode arguments = parent.putObject("stmt").put("sql", sql.text()).putArray("args");
    for (Object argument : sql.arguments()) {
      arguments.addObject().put("type", "integer").put("value", String.valueOf(argument));
    }
  }

  static Result rows(Iterable<JsonNode> json) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (JsonNode row : json) {
      List<@Nullable Object> values = new ArrayList<>();
      row.forEach(value -> values.add(value.required("value").asLong()));
      rows.add(values);
    }
    return new Result.Rows(List.of(), rows, 0);
  }

  static Result.Failed failed(JsonNode parent) {
    return new Result.Failed(
        parent.at("/error/code").asText(), parent.at("/error/message").asText());
  }

  /** Each statement runs whatever became of the others, as in a pipeline. */
  static JsonNode cursor(@Nullable String baton, List<Sql> statements) {
    ObjectNode cursor = JSON.createObjectNode().put("baton", baton);
    ArrayNode steps = cursor.putObject("batch").putArray("steps");
    statements.forEach(sql -> putStatement(steps.addObject(), sql));
    return cursor;
  }

  /** An error of the whole batch is the last result. Otherwise each statement must have one. */
  static Answer cursorAnswer(byte[] body, int statements) {
    List<JsonNode> lines = lines(body);
    List<Result> results = new ArrayList<>();
    List<JsonNode> rows = new ArrayList<>();
    for (JsonNode entry : lines.subList(1, lines.size())) {
      switch (entry.required("type").asText()) {
        case "step_begin" -> rows.clear();
        case "row" -> rows.add(entry.required("row"));
        case "step_end" -> results.add(rows(rows));
        default -> results.add(failed(entry));
      }
    }
    if (results.size() != statements && !lines.getLast().path("type").asText().equals("error")) {
      throw new IllegalArgumentException(results.size() + " results for " + statements + " steps");
    }
    return new Answer(lines.getFirst().path("baton").textValue(), results);
  }

  static List<JsonNode> lines(byte[] body) {
    try {
      return JSON.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
