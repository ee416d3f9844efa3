package dev.flotilla.edge.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.http.Json;
import dev.flotilla.runtime.ByteCounts;
import dev.flotilla.runtime.Failure.Code;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * A management call's JSON body, whatever its Content-Type says. A null field counts as absent. A
 * wrong one throws a {@code BAD_REQUEST} that names it.
 */
final class Body {
  private final JsonNode fields;

  Body(ByteString bytes) {
    this(Json.parse(bytes));
  }

  private Body(JsonNode fields) {
    if (!fields.isObject() && !fields.isMissingNode()) {
      throw Code.BAD_REQUEST.because("the body must be a JSON object");
    }
    this.fields = fields;
  }

  boolean has(String field) {
    return fields.hasNonNull(field);
  }

  /** True also for a field that is null. */
  boolean mentions(String field) {
    return fields.has(field);
  }

  String string(String field) {
    if (!has(field)) {
      throw Code.BAD_REQUEST.because("the body needs the field \"" + field + "\"");
    }
    return expect(field, JsonNode::isTextual, "a string").textValue();
  }

  String string(String field, String fallback) {
    return has(field) ? string(field) : fallback;
  }

  Optional<Boolean> flag(String field) {
    return optional(field, JsonNode::isBoolean, "true or false").map(JsonNode::booleanValue);
  }

  List<String> strings(String field) {
    return optional(
            field,
            it -> it.isArray() && it.valueStream().allMatch(JsonNode::isTextual),
            "a list of strings")
        .stream()
        .flatMap(JsonNode::valueStream)
        .map(JsonNode::textValue)
        .toList();
  }

  Optional<Body> object(String field) {
    return optional(field, JsonNode::isObject, "an object").map(Body::new);
  }

  Optional<Long> size(String field) {
    return optional(
            field,
            value -> ByteCounts.parse(value.asText()).isPresent(),
            "a number of bytes, or a size such as 256mb")
        .map(value -> ByteCounts.parse(value.asText()).orElseThrow());
  }

  Optional<Instant> time(String field) {
    try {
      return optional(field, JsonNode::isTextual, "a string")
          .map(value -> Instant.parse(value.textValue()));
    } catch (DateTimeParseException e) {
      throw Code.BAD_REQUEST.because(
          "\"" + field + "\" must be a time such as 2027-01-05T09:30:00Z");
    }
  }

  OptionalLong count(String field) {
    return has(field)
        ? OptionalLong.of(expect(field, Body::isCount, "a whole number, 0 or more").longValue())
        : OptionalLong.empty();
  }

  /** Refuses a field whose meaning would otherwise be dropped without a word. */
  void refuse(String field) {
    if (has(field) && !fields.get(field).equals(BooleanNode.FALSE)) {
      throw Code.BAD_REQUEST.because("\"" + field + "\" is not supported");
    }
  }

  private Optional<JsonNode> optional(String field, Predicate<JsonNode> valid, String expected) {
    return has(field) ? Optional.of(expect(field, valid, expected)) : Optional.empty();
  }

  private JsonNode expect(String field, Predicate<JsonNode> valid, String expected) {
    JsonNode value = fields.get(field);
    if (!valid.test(value)) {
      throw Code.BAD_REQUEST.because("\"" + field + "\" must be " + expected);
    }
    return value;
  }

  private static boolean isCount(JsonNode value) {
    return value.canConvertToExactIntegral() && value.canConvertToLong() && value.longValue() >= 0;
  }
}
