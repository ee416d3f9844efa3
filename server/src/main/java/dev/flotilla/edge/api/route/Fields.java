package dev.flotilla.edge.api.route;

import static com.fasterxml.jackson.annotation.JsonCreator.Mode.DELEGATING;
import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.BooleanNode;
import dev.flotilla.runtime.ByteCounts;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The types of a body's fields, besides strings, flags and lists. A wrong value throws an {@link
 * IllegalArgumentException} whose message follows the field's name.
 */
public final class Fields {
  private Fields() {}

  public record Count(long value) {
    @JsonCreator(mode = DELEGATING)
    static Count of(JsonNode json) {
      checkArgument(
          json.canConvertToExactIntegral() && json.canConvertToLong() && json.longValue() >= 0,
          "must be a whole number, 0 or more");
      return new Count(json.longValue());
    }
  }

  /** A count that a null takes away. */
  @JsonDeserialize(using = Setting.Reader.class)
  public record Setting(OptionalLong value) {
    static final class Reader extends JsonDeserializer<Setting> {
      @Override
      public Setting deserialize(JsonParser json, DeserializationContext context)
          throws IOException {
        return new Setting(OptionalLong.of(context.readValue(json, Count.class).value()));
      }

      @Override
      public Setting getNullValue(DeserializationContext context) {
        return new Setting(OptionalLong.empty());
      }

      @Override
      public @Nullable Object getAbsentValue(DeserializationContext context) {
        return null;
      }
    }
  }

  public record Size(long bytes) {
    @JsonCreator(mode = DELEGATING)
    static Size of(JsonNode json) {
      OptionalLong bytes = ByteCounts.parse(json.asText());
      checkArgument(bytes.isPresent(), "must be a number of bytes, or a size such as 256mb");
      return new Size(bytes.getAsLong());
    }
  }

  public record Time(Instant instant) {
    @JsonCreator(mode = DELEGATING)
    static Time of(JsonNode json) {
      try {
        return new Time(Instant.parse(json.asText()));
      } catch (DateTimeParseException e) {
        throw new IllegalArgumentException("must be a time such as 2027-01-05T09:30:00Z", e);
      }
    }
  }

  /** A feature of Turso's that Flotilla lacks. Its clients send it unasked, but false or empty. */
  public record Unused() {
    @JsonCreator(mode = DELEGATING)
    static Unused of(JsonNode json) {
      checkArgument(asksNothing(json), "is not supported");
      return new Unused();
    }

    private static boolean asksNothing(JsonNode json) {
      return switch (json.getNodeType()) {
        case OBJECT -> json.valueStream().allMatch(Unused::asksNothing);
        case ARRAY -> json.isEmpty();
        case STRING -> json.textValue().isEmpty();
        default -> json.isNull() || json.equals(BooleanNode.FALSE);
      };
    }
  }
}
