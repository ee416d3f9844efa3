package dev.flotilla.edge.api.route;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a management call's JSON body into its record, whatever the Content-Type says. A field that
 * is unknown, repeated or of another type is refused, and so is a body that lacks one which is not
 * {@link Nullable}. A null counts as absent.
 */
public final class Bodies {
  /** The body of a call that takes no fields. */
  record None() {}

  private static final PropertyNamingStrategies.SnakeCaseStrategy NAMES =
      PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(NAMES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private static final Map<Class<?>, String> EXPECTED =
      Map.of(String.class, "a string", Boolean.class, "true or false", List.class, "a list");

  private record Field(String name, Method accessor, boolean isRequired) {
    static Field of(RecordComponent component) {
      // Bodies are private to the classes that serve them.
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      return new Field(
          NAMES.translate(component.getName()),
          accessor,
          !component.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }
  }

  /** The JDK makes a record's components anew each time, which costs far more than the parsing. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(Field::of).toList();
        }
      };

  private Bodies() {}

  /** An empty body has no fields. Throws a {@code BAD_REQUEST} that names what is wrong. */
  public static <B extends Record> B read(ByteString bytes, Class<B> type) {
    if (type == None.class && bytes.isEmpty()) {
      return type.cast(new None());
    }
    JsonNode fields = parse(bytes);
    try {
      B body = MAPPER.treeToValue(fields, type);
      checkRequired(body, "");
      return body;
    } catch (UnrecognizedPropertyException e) {
      throw Refusals.unsupported("field", pathOf(e), honoured(e.getReferringClass()));
    } catch (JsonProcessingException e) {
      throw explain(e);
    }
  }

  private static JsonNode parse(ByteString bytes) {
    JsonNode json;
    try {
      json = MAPPER.readTree(bytes.newInput());
    } catch (IOException e) {
      throw Code.BAD_REQUEST.because(
          "the body is not valid JSON: "
              + (e instanceof JsonProcessingException it ? it.getOriginalMessage() : e));
    }
    if (!json.isObject() && !json.isMissingNode()) {
      throw Code.BAD_REQUEST.because("the body must be a JSON object");
    }
    return json.isObject() ? json : MAPPER.createObjectNode();
  }

  private static void checkRequired(Record body, String prefix) {
    for (Field field : FIELDS.get(body.getClass())) {
      Object value;
      try {
        value = field.accessor.invoke(body);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("a body's field cannot be read", e);
      }
      if (value instanceof Record inner) {
        checkRequired(inner, prefix + field.name + ".");
      } else if (value == null && field.isRequired) {
        throw Code.BAD_REQUEST.because("the body needs the field \"" + prefix + field.name + "\"");
      }
    }
  }

  private static Failure explain(JsonProcessingException error) {
    String problem =
        error instanceof MismatchedInputException mismatch
            ? "must be " + expected(mismatch.getTargetType())
            : Throwables.getCausalChain(error).get(1).getMessage();
    return Code.BAD_REQUEST.because("\"" + pathOf((JsonMappingException) error) + "\" " + problem);
  }

  private static String expected(Class<?> type) {
    return EXPECTED.getOrDefault(
        List.class.isAssignableFrom(type) ? List.class : type, "an object");
  }

  private static String pathOf(JsonMappingException error) {
    return error.getPath().stream()
        .map(JsonMappingException.Reference::getFieldName)
        .filter(Objects::nonNull)
        .collect(joining("."));
  }

  private static List<String> honoured(Class<?> type) {
    return Arrays.stream(type.getRecordComponents())
        .filter(field -> field.getType() != Fields.Unused.class)
        .map(field -> NAMES.translate(field.getName()))
        .toList();
  }
}
