package dev.flotilla.edge.api.rest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.control.LimitsChange;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The limits on use in JSON, which an organization and a database's configuration spell alike. */
final class LimitFields {
  /** An absent quota is left as it is, and a null lifts it. */
  record Quota(
      Fields.@Nullable Setting rowsRead,
      Fields.@Nullable Setting rowsWritten,
      Fields.@Nullable Setting cpuMs,
      Fields.@Nullable Setting egressBytes) {}

  /** For a field that holds a {@link Quota}. A null in its place lifts all of them. */
  static final class QuotaReader extends JsonDeserializer<Quota> {
    @Override
    public Quota deserialize(JsonParser json, DeserializationContext context) throws IOException {
      return context.readValue(json, Quota.class);
    }

    @Override
    public Quota getNullValue(DeserializationContext context) {
      Fields.Setting none = new Fields.Setting(OptionalLong.empty());
      return new Quota(none, none, none, none);
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      return null;
    }
  }

  private LimitFields() {}

  static LimitsChange change(
      Fields.@Nullable Setting requestsPerSecond,
      Fields.@Nullable Setting requestMillis,
      @Nullable Quota quota) {
    if (requestsPerSecond == null && requestMillis == null && quota == null) {
      return LimitsChange.getDefaultInstance();
    }
    LimitsChange.Builder change = LimitsChange.newBuilder();
    put(change, UsageLimits.REQUESTS_PER_SECOND_FIELD_NUMBER, requestsPerSecond);
    put(change, UsageLimits.REQUEST_MILLIS_FIELD_NUMBER, requestMillis);
    change
        .getSet()
        .getAllFields()
        .forEach((field, value) -> {
          if (value.equals(0L)) {
            throw Code.BAD_REQUEST.because(
                "\"" + field.getName() + "\" must be 1 or more, or null to lift it");
          }
        });
    if (quota != null) {
      put(change, UsageLimits.ROWS_READ_FIELD_NUMBER, quota.rowsRead());
      put(change, UsageLimits.ROWS_WRITTEN_FIELD_NUMBER, quota.rowsWritten());
      put(change, UsageLimits.CPU_MS_FIELD_NUMBER, quota.cpuMs());
      put(change, UsageLimits.EGRESS_BYTES_FIELD_NUMBER, quota.egressBytes());
    }
    return change.build();
  }

  private static void put(
      LimitsChange.Builder change, int number, Fields.@Nullable Setting setting) {
    if (setting != null) {
      setting
          .value()
          .ifPresentOrElse(
              value ->
                  change
                      .getSetBuilder()
                      .setField(UsageLimits.getDescriptor().findFieldByNumber(number), value),
              () -> change.addLifted(number));
    }
  }

  /** The view has a null for each limit that is not set. */
  static ObjectNode view(UsageLimits limits) {
    ObjectNode view = ApiJson.object();
    ObjectNode quota = ApiJson.object();
    for (FieldDescriptor field : UsageLimits.getDescriptor().getFields()) {
      ObjectNode parent = field.getNumber() < UsageLimits.ROWS_READ_FIELD_NUMBER ? view : quota;
      parent.put(field.getName(), limits.hasField(field) ? (Long) limits.getField(field) : null);
    }
    return view.set("quota", quota);
  }
}
