package dev.flotilla.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The client's side of Hrana's JSON: it writes pipelines and reads their answers. */
final class Pipelines {
  private static final Sql BEGIN = Sql.of("BEGIN IMMEDIATE");
  private static final Sql COMMIT = Sql.of("COMMIT");

  static byte[] statements(@Nullable String baton, List<Sql> statements, boolean close) {
    return Json.write(json -> {
      startStatements(json, baton, statements);
      endPipeline(json, close);
    });
  }

  static byte[] step(@Nullable String baton, Sql statement) {
    return Json.write(json -> {
      startStatements(json, baton, List.of(statement));
      startTyped(json, "get_autocommit").writeEndObject();
      endPipeline(json, /* close= */ false);
    });
  }

  static DatabaseClient.Step stepAnswer(JsonNode json) {
    boolean isAutocommit = json.at("/results/1/response/is_autocommit").asBoolean(false);
    return new DatabaseClient.Step(statementsAnswer(json, 1), isAutocommit);
  }

  private static void startStatements(
      JsonGenerator json, @Nullable String baton, List<Sql> statements) throws IOException {
    json.writeStartObject();
    json.writeStringField("baton", baton);
    json.writeArrayFieldStart("requests");
    for (Sql sql : statements) {
      startTyped(json, "execute");
      writeStatement(json, sql);
      json.writeEndObject();
    }
  }

  static Answer statementsAnswer(JsonNode json, int statements) {
    List<Result> results = new ArrayList<>(statements);
    for (int i = 0; i < statements; i++) {
      JsonNode result = json.required("results").required(i);
      results.add(
          result.hasNonNull("error")
              ? failed(result.get("error"))
              : rows(result.required("response").required("result")));
    }
    return new Answer(json.path("baton").textValue(), results);
  }

  /** Each step needs the one before it, and closing the stream rolls back what did not commit. */
  static byte[] transaction(List<Sql> statements) {
    return Json.write(json -> {
      json.writeStartObject();
      json.writeArrayFieldStart("requests");
      startTyped(json, "batch");
      json.writeObjectFieldStart("batch");
      json.writeArrayFieldStart("steps");
      int step = 0;
      for (Sql sql : Iterables.concat(List.of(BEGIN), statements, List.of(COMMIT))) {
        writeStep(json, step++, sql);
      }
      json.writeEndArray();
      json.writeEndObject();
      json.writeEndObject();
      endPipeline(json, /* close= */ true);
    });
  }

  /** An error of the whole batch, or of its BEGIN, is reported as the first result. */
  static Answer transactionAnswer(JsonNode json, int statements) {
    JsonNode outcome = json.required("results").required(0);
    JsonNode batch = outcome.path("response").path("result");
    JsonNode early =
        outcome.hasNonNull("error") ? outcome.get("error") : batch.required("step_errors").path(0);
    List<Result> results = new ArrayList<>(statements + 1);
    for (int step = 1; step <= statements + 1; step++) {
      JsonNode error = step == 1 && early.isObject() ? early : batch.path("step_errors").path(step);
      JsonNode result = batch.path("step_results").path(step);
      if (error.isObject()) {
        results.add(failed(error));
      } else {
        results.add(result.isObject() ? rows(result) : new Result.Skipped());
      }
    }
    Answer answer = new Answer(null, results);
    if (results.getLast() instanceof Result.Skipped && answer.failure().isEmpty()) {
      throw new IllegalArgumentException("the commit was skipped, though no step failed");
    }
    return answer;
  }

  private static void endPipeline(JsonGenerator json, boolean close) throws IOException {
    if (close) {
      startTyped(json, "close");
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeStep(JsonGenerator json, int step, Sql sql) throws IOException {
    json.writeStartObject();
    if (step > 0) {
      json.writeFieldName("condition");
      startTyped(json, "ok").writeNumberField("step", step - 1);
      json.writeEndObject();
    }
    writeStatement(json, sql);
    json.writeEndObject();
  }

  private static void writeStatement(JsonGenerator json, Sql sql) throws IOException {
    json.writeObjectFieldStart("stmt");
    json.writeStringField("sql", sql.text());
    json.writeArrayFieldStart("args");
    for (Object argument : sql.arguments()) {
      switch (argument) {
        case null -> startTyped(json, "null");
        case Long _, Integer _ ->
            startTyped(json, "integer").writeStringField("value", argument.toString());
        case Double real -> startTyped(json, "float").writeNumberField("value", real);
        case String text -> startTyped(json, "text").writeStringField("value", text);
        case byte[] blob -> startTyped(json, "blob").writeBinaryField("base64", blob);
        default -> throw new IllegalArgumentException("SQLite has no " + argument.getClass());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static JsonGenerator startTyped(JsonGenerator json, String type) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", type);
    return json;
  }

  private static Result failed(JsonNode error) {
    return new Result.Failed(error.path("code").asText(""), error.required("message").asText());
  }

  private static Result rows(JsonNode result) {
    List<String> columns = new ArrayList<>();
    result.required("cols").forEach(column -> columns.add(column.path("name").asText("")));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (JsonNode row : result.required("rows")) {
      List<@Nullable Object> values = new ArrayList<>(row.size());
      row.forEach(value -> values.add(value(value)));
      rows.add(values);
    }
    return new Result.Rows(columns, rows, result.required("affected_row_count").asLong());
  }

  static @Nullable Object value(JsonNode json) {
    return switch (json.required("type").asText()) {
      case "null" -> null;
      case "integer" -> Long.valueOf(json.required("value").asText());
      case "float" -> Double.valueOf(json.required("value").asDouble());
      case "text" -> json.required("value").asText();
      case "blob" -> Base64.getDecoder().decode(json.required("base64").asText());
      default -> throw new IllegalArgumentException("not a Hrana value: " + json);
    };
  }

  private Pipelines() {}
}
