package dev.flotilla.edge.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Failure.Code;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JSON for everything but Hrana. The components of records become snake_case fields. */
public final class ApiJson {
  public static final String CONTENT_TYPE = "application/json";

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private ApiJson() {}

  public static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  /** An object with one field. */
  public static ObjectNode object(String field, Object value) {
    return object().putPOJO(field, value);
  }

  public static JsonNode parse(ByteString body) {
    try {
      return MAPPER.readTree(body.newInput());
    } catch (JsonProcessingException e) {
      throw Code.BAD_REQUEST.because("the body is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw Code.BAD_REQUEST.because("the body is not valid JSON: " + e.getMessage());
    }
  }

  public static byte[] bytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
