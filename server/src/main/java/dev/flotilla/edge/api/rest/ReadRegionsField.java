package dev.flotilla.edge.api.rest;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import dev.flotilla.fleet.Topology;
import dev.flotilla.wire.catalog.ReadRegions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code read_regions}: a list of names, "all", "auto", or a null that takes them away.
 */
@JsonDeserialize(using = ReadRegionsField.Reader.class)
record ReadRegionsField(ReadRegions value) {
  private static final int MAX_NAMES = 64;

  static final class Reader extends JsonDeserializer<ReadRegionsField> {
    @Override
    public ReadRegionsField deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return new ReadRegionsField(parse(context.readTree(parser)));
    }

    @Override
    public ReadRegionsField getNullValue(DeserializationContext context) {
      return new ReadRegionsField(ReadRegions.getDefaultInstance());
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      return null;
    }
  }

  private static ReadRegions parse(JsonNode json) {
    ReadRegions.Builder regions = ReadRegions.newBuilder();
    switch (json.asText()) {
      case "all" -> regions.setChoice(ReadRegions.Choice.ALL);
      case "auto" -> regions.setChoice(ReadRegions.Choice.AUTO);
      default -> {
        checkArgument(
            json.isArray()
                && json.size() <= MAX_NAMES
                && json.valueStream()
                    .allMatch(it -> it.isTextual() && it.asText().matches(Topology.NAME)),
            "must be a list of up to %s regions' names, \"all\", \"auto\" or null",
            MAX_NAMES);
        json.valueStream().map(JsonNode::asText).distinct().forEach(regions::addNames);
      }
    }
    return regions.build();
  }

  static JsonNode view(ReadRegions regions) {
    if (regions.getChoice() != ReadRegions.Choice.NAMED) {
      return TextNode.valueOf(Ascii.toLowerCase(regions.getChoice().name()));
    }
    ArrayNode names = JsonNodeFactory.instance.arrayNode();
    regions.getNamesList().forEach(names::add);
    return names.isEmpty() ? NullNode.getInstance() : names;
  }
}
