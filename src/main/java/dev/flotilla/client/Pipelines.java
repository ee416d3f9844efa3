package dev.flotilla.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The client's side of Hrana's JSON: it writes pipelines and reads their answers. */
final class Pipelines {
  private static final Sql BEGIN = Sql.of("BEGIN IMMEDIATE");
  private static final Sql COMMIT = Sql.of("COMMIT");

  static JsonNode statements(@Nullable String baton, List<Sql> statements, boolean close) {
    ObjectNode pipeline = Json.object().put("baton", baton);
    ArrayNode requests = pipeline.putArray("requests");
    for (Sql sql : statements) {
      putStatement(requests.addObject().put("type", "execute"), sql);
    }
    if (close) {
      requests.addObject().put("type", "close");
    }
    return pipeline;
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
  static JsonNode transaction(List<Sql> statements) {
    ObjectNode pipeline = Json.object();
    ArrayNode requests = pipeline.putArray("requests");
    ArrayNode steps =
        requests.addObject().put("type", "batch").putObject("batch").putArray("steps");
    addStep(steps, BEGIN);
    statements.forEach(sql -> addStep(steps, sql));
    addStep(steps, COMMIT);
    requests.addObject().put("type", "close");
    return pipeline;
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

  private static void addStep(ArrayNode steps, Sql sql) {
    int previous = steps.size() - 1;
    ObjectNode step = steps.addObject();
    if (previous >= 0) {
      step.putObject("condition").put("type", "ok").put("step", previous);
    }
    putStatement(step, sql);
  }

  private static void putStatement(ObjectNode parent, Sql sql) {
    ArrayNode arguments = parent.putObject("stmt").put("sql", sql.text()).putArray("args");
    for (Object argument : sql.arguments()) {
      ObjectNode json = arguments.addObject();
      switch (argument) {
        case null -> json.put("type", "null");
        case Long _, Integer _ -> json.put("type", "integer").put("value", argument.toString());
        case Double real -> json.put("type", "float").put("value", real);
        case String text -> json.put("type", "text").put("value", text);
        case byte[] blob -> json.put("type", "blob").put("base64", blob);
        default -> throw new IllegalArgumentException("SQLite has no " + argument.getClass());
      }
    }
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

  private static @Nullable Object value(JsonNode json) {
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
