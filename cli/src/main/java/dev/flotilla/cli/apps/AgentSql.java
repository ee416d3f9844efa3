package dev.flotilla.cli.apps;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.client.AccountClient.Grant;
import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import dev.flotilla.sql.text.SqlTokens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Runs an agent's SQL, each time with a short-lived token that allows no more than its tool. */
record AgentSql(Target target) {
  private static final Grant READER = new Grant(/* readOnly= */ true, "10m");
  private static final Grant WRITER = new Grant(/* readOnly= */ false, "10m");
  private static final Set<String> TRANSACTION_VERBS = Set.of("begin", "commit", "end", "rollback");

  /** More rows would crowd an agent's context. */
  private static final int MAX_CHARS = 40_000;

  ObjectNode schema(String database) throws IOException {
    Answer answer =
        checked(
            target
                .database(database, READER)
                .execute(
                    Sql.of("SELECT sql FROM sqlite_schema WHERE sql NOTNULL ORDER BY rowid"),
                    Sql.of("PRAGMA user_version"))
                .join());
    ObjectNode view =
        ManagementClient.object()
            .putPOJO("user_version", answer.rows(1).rows().getFirst().getFirst());
    ArrayNode definitions = view.putArray("schema");
    answer.rows(0).rows().forEach(row -> definitions.addPOJO(row.getFirst()));
    return view;
  }

  JsonNode read(String database, JsonNode statement) throws IOException {
    Sql sql = parse(statement);
    AgentPragmas.checkStatements(List.of(sql.text()));
    Reply<Answer> reply = target.database(database, READER).execute(sql).join();
    return view(checked(reply).rows(0), MAX_CHARS);
  }

  /** All or none of them are applied. A lost answer is asked for again, under the same key. */
  JsonNode write(String database, JsonNode statements) throws IOException {
    List<Sql> all = statements.valueStream().map(AgentSql::parse).toList();
    for (Sql each : all) {
      checkArgument(
          !TRANSACTION_VERBS.contains(Ascii.toLowerCase(SqlTokens.ofStatement(each.text()).next())),
          "the statements are one transaction, so none may begin or end one");
    }
    AgentPragmas.checkStatements(all.stream().map(Sql::text).toList());
    DatabaseClient client = target.database(database, WRITER).withKey(UUID.randomUUID().toString());
    Reply<Answer> first = client.transaction(all).join();
    Reply<Answer> last = first.unknown() ? client.transaction(all).join() : first;
    // That a repeat was refused says nothing of the first attempt.
    Answer answer = checked(last.ok() ? last : first);
    ObjectNode view = ManagementClient.object();
    ArrayNode results = view.putArray("results");
    for (int i = 0; i < all.size(); i++) {
      results.add(
          view(answer.rows(i), MAX_CHARS / all.size())
              .put("rows_affected", answer.rows(i).affectedRows()));
    }
    return view;
  }

  private static Answer checked(Reply<Answer> reply) {
    Result.Failed failure = reply.value().failure().orElse(null);
    if (failure != null) {
      throw new IllegalArgumentException(
          "%s: %s. Nothing was changed.".formatted(failure.code(), failure.message()));
    }
    return reply.value();
  }

  private static Sql parse(JsonNode statement) {
    List<@Nullable Object> arguments = new ArrayList<>();
    for (JsonNode value : statement.path("args")) {
      checkArgument(
          !value.isIntegralNumber() || value.canConvertToLong(),
          "%s does not fit in 64 bits",
          value);
      arguments.add(
          switch (value.getNodeType()) {
            case STRING -> value.textValue();
            case BOOLEAN -> value.asLong();
            case NUMBER ->
                value.isIntegralNumber()
                    ? (Object) value.longValue()
                    : (Object) value.doubleValue();
            default -> null;
          });
    }
    return new Sql(statement.path("sql").asText(), arguments);
  }

  private static ObjectNode view(Result.Rows result, int maxChars) {
    ObjectNode view = ManagementClient.object().putPOJO("columns", result.columns());
    ArrayNode rows = view.putArray("rows");
    long chars = 0;
    for (List<@Nullable Object> values : result.rows()) {
      ArrayNode row = rows.arrayNode();
      values.forEach(value ->
          row.addPOJO(
              value instanceof byte[] blob
                  ? ManagementClient.object()
                      .put("base64", Base64.getEncoder().encodeToString(blob))
                  : value));
      chars += row.toString().length();
      if (chars > maxChars) {
        return view.put("rows_left_out", result.rows().size() - rows.size());
      }
      rows.add(row);
    }
    return view;
  }
}
