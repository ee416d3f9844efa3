package dev.flotilla.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.primitives.Primitives;
import dev.flotilla.fleet.Limits;
import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Strict JSON for files that people edit. An error says what is wrong, and in which field. */
final class ConfigJson {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(new SimpleModule().addDeserializer(String.class, new TextOrReference()))
          .build();

  /** Requests and answers are held whole in memory, in arrays. */
  private static final long MAX_INT_LIMIT = 512 << 20;

  /** In place of any text, {@code {"env": NAME}} or {@code {"file": PATH}} says where it is. */
  private static final class TextOrReference extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartObjectToken()) {
        return StringDeserializer.instance.deserialize(parser, context);
      }
      JsonNode reference = context.readTree(parser);
      boolean isEnv = reference.has("env");
      String where = reference.path(isEnv ? "env" : "file").textValue();
      checkArgument(
          where != null && reference.size() == 1,
          "it must be a string, {\"env\": NAME} or {\"file\": PATH}");
      String text =
          Strings.nullToEmpty(isEnv ? System.getenv(where) : contentOf(Path.of(where))).strip();
      checkArgument(!text.isEmpty(), "%s is empty or not set", where);
      return text;
    }

    private static String contentOf(Path file) {
      checkArgument(file.isAbsolute(), "%s must be an absolute path", file);
      try {
        return CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file));
      } catch (IOException e) {
        throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
      }
    }
  }

  private ConfigJson() {}

  static <T> T read(Path file, Class<T> type) throws IOException {
    if (FileChecks.isFolder(file)) {
      throw new IOException(file + " is a folder, and not a JSON file");
    }
    try {
      T value = JSON.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw new IOException(file + ": it must hold a JSON object");
      }
      return value;
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new IOException(file + line + ": " + explain(e), e);
    }
  }

  static byte[] write(Object value) throws IOException {
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(value);
  }

  /** The fields of {@code base}, each replaced whole by the one in {@code changes}, if any. */
  static <T> T merge(Class<T> type, Object base, Object changes) {
    ObjectNode tree = JSON.valueToTree(base);
    tree.setAll(JSON.<ObjectNode>valueToTree(changes));
    return convert(tree, type);
  }

  static Limits override(Limits defaults, Map<String, Long> overrides) {
    ObjectNode tree = JSON.valueToTree(defaults);
    overrides.forEach((name, value) -> {
      checkArgument(
          tree.has(name),
          "there is no limit named %s; the limits are %s",
          name,
          tree.propertyStream().map(Map.Entry::getKey).collect(joining(", ")));
      // Times are turned into nanoseconds, and added to the clock.
      long max = tree.get(name).isInt() ? MAX_INT_LIMIT : 1L << 42;
      checkArgument(value > 0 && value <= max, "the limit %s must be from 1 to %s", name, max);
      tree.put(name, value);
    });
    return convert(tree, Limits.class);
  }

  private static <T> T convert(ObjectNode tree, Class<T> type) {
    try {
      return JSON.treeToValue(tree, type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(explain(e), e);
    }
  }

  /** Jackson's own words are not passed on, because they quote the text, and so its secrets. */
  private static String explain(JsonProcessingException error) {
    if (!(error instanceof JsonMappingException mapping)
        || error.getCause() instanceof JsonParseException) {
      return "it is not valid JSON, or names a field twice";
    }
    String path = mapping.getPath().stream().map(ConfigJson::step).collect(joining());
    return (path.isEmpty() ? "" : path.substring(1) + ": ") + problem(mapping);
  }

  private static String step(JsonMappingException.Reference at) {
    return at.getFieldName() == null ? "[" + at.getIndex() + "]" : "." + at.getFieldName();
  }

  private static String problem(JsonMappingException error) {
    if (error.getCause() instanceof IllegalArgumentException refusal) {
      return String.valueOf(refusal.getMessage());
    }
    if (error.getOriginalMessage().startsWith("Missing required")) {
      return "this field is missing";
    }
    return switch (error) {
      case UnrecognizedPropertyException unknown ->
          "there is no such field; the fields here are "
              + unknown.getKnownPropertyIds().stream().map(Object::toString).sorted().toList();
      case ValueInstantiationException _, InvalidNullException _ -> "a required value is null";
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "it must be " + describe(Primitives.wrap(mismatch.getTargetType()));
      default -> "its value is out of range, or of the wrong kind";
    };
  }

  private static String describe(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    }
    if (Number.class.isAssignableFrom(type)) {
      return "a whole number";
    }
    if (List.class.isAssignableFrom(type)) {
      return "a list";
    }
    return type == String.class ? "a string" : "one JSON object";
  }
}
