package dev.flotilla.edge.operation;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A row of the table of operations, as it was read. A refusal of it never quotes the row.
 *
 * @param who and {@code steps} are kept as they came, so that they can be compared with the row
 */
record StoredOperation(String name, Value who, Value steps) {
  private static final int MAX_STEPS = 100;
  private static final int MAX_BYTES = 64 << 10;

  /** After one of these, later steps would be outside the call's transaction. */
  private static final Set<String> TRANSACTION_VERBS = Set.of("begin", "commit", "end", "rollback");

  /** One statement, and the parameter that each of its {@code ?} stands for, if it lists them. */
  record StepText(String sql, Optional<List<String>> args) {}

  boolean isForAnyone() {
    return switch (who.getText().toStringUtf8()) {
      case "anyone" -> true;
      case "user" -> false;
      default -> throw malformed("\"who\" must be user or anyone");
    };
  }

  List<StepText> parseSteps() {
    if (steps.getText().size() > MAX_BYTES) {
      throw malformed("its steps may take " + MAX_BYTES + " bytes");
    }
    JsonNode list;
    try {
      list = ApiJson.parse(steps.getText());
    } catch (Failure notJson) {
      throw malformed("\"steps\" is not valid JSON");
    }
    if (!list.isArray() || list.isEmpty() || list.size() > MAX_STEPS) {
      throw malformed("\"steps\" must be the text of a JSON array of 1 to " + MAX_STEPS + " steps");
    }
    return list.valueStream().map(this::parseStep).toList();
  }

  private StepText parseStep(JsonNode step) {
    JsonNode sql = step.isObject() ? step.path("sql") : step;
    JsonNode args = step.path("args");
    if (!sql.isTextual()
        || (step.isObject()
            && !(step.size() == 2
                && args.isArray()
                && args.valueStream().allMatch(JsonNode::isTextual)))) {
      throw malformed(
          "a step must be SQL, or an object with \"sql\" and a list of names in \"args\"");
    }
    if (TRANSACTION_VERBS.contains(Ascii.toLowerCase(SqlTokens.ofStatement(sql.asText()).next()))) {
      throw malformed("its steps are one transaction, so none may begin or end one");
    }
    if (requiresInSubquery(sql.asText())) {
      throw malformed("SQLite may skip a require() in a subquery, so make it a step of its own");
    }
    return new StepText(
        sql.asText(),
        step.isObject()
            ? Optional.of(args.valueStream().map(JsonNode::asText).toList())
            : Optional.empty());
  }

  private static boolean requiresInSubquery(String sql) {
    int depth = 0;
    int outermostQuery = Integer.MAX_VALUE;
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      if (tokens.skip("(")) {
        depth++;
        if (tokens.isAtAny("select", "with", "values")) {
          outermostQuery = Math.min(outermostQuery, depth);
        }
      } else if (tokens.skip(")")) {
        outermostQuery = --depth < outermostQuery ? Integer.MAX_VALUE : outermostQuery;
      } else if (tokens.nextName().equals("require")
          && tokens.isAt("(")
          && depth >= outermostQuery) {
        return true;
      }
    }
    return false;
  }

  Failure malformed(String problem) {
    return Code.BAD_REQUEST.because("the operation " + name + " is malformed: " + problem);
  }
}
