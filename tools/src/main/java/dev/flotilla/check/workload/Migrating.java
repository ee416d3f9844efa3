package dev.flotilla.check.workload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.call.Hrana;
import dev.flotilla.check.history.Operation.JobCall;
import dev.flotilla.check.history.Operation.JobEnd;
import dev.flotilla.check.history.Operation.JobRows;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Answer;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Runs one migration after another over a few databases, and cancels and retries some. Each inserts
 * its own number, and then fails at random on one database in eight. So a database's rows tell how
 * often each was applied.
 */
final class Migrating {
  private static final int DATABASES = 12;
  private static final int PAUSE_MILLIS = 200;
  private static final int CANCEL_WITHIN_MILLIS = 30;

  private static final String FAILS_AT_RANDOM = "SELECT json(iif(random() % 8, '1', 'unlucky'))";

  private final Edges edges;
  private final CheckedAccount tenant;
  private final List<CheckedDatabase> databases = new ArrayList<>();
  private long number;

  Migrating(Edges edges, CheckedAccount tenant, PhaseEnd setUp) {
    this.edges = edges;
    this.tenant = tenant;
    for (int i = 0; i < DATABASES; i++) {
      databases.add(tenant.mustCreate("db-" + i, setUp));
      tenant.prepare(
          databases.getLast(), setUp, Sql.of("CREATE TABLE IF NOT EXISTS applied (job)"));
    }
  }

  Name anyDatabase() {
    return databases.get(ThreadLocalRandom.current().nextInt(DATABASES)).name();
  }

  void run(PhaseEnd end) {
    PhaseEnd patience = end.plus(CheckRun.PATIENCE);
    while (!end.passed()) {
      number++;
      String id = create(patience);
      if (!id.isEmpty()) {
        follow("/jobs/" + id, patience);
      }
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }

  /** Gives the job's id, or nothing. If a repeat made a second job, the rows would show it. */
  private String create(PhaseEnd patience) {
    String script = "INSERT INTO applied VALUES (%s); %s".formatted(number, FAILS_AT_RANDOM);
    ObjectNode body = Hrana.JSON.createObjectNode().put("sql", script);
    body.putObject("select");
    // A low limit makes the job start slowly, so that faults and cancels find it half done.
    body.put("max_failures", ThreadLocalRandom.current().nextInt(3));
    Map<String, String> key = Map.of("Idempotency-Key", CheckedAccount.newKey());
    return patience
        .retry(() -> call("POST", "/jobs", key, body), it -> !it.exchange().inconclusive())
        .map(json -> json.requiredAt("/job/id").asText(), "");
  }

  private void follow(String job, PhaseEnd patience) {
    if (ThreadLocalRandom.current().nextInt(3) == 0) {
      PhaseEnd.dawdle(CANCEL_WITHIN_MILLIS);
      call("POST", job + "/cancel", Map.of(), null);
    }
    // After a retry that is in doubt, the job may run again at any time, so no end is final.
    if (recordEnd(job, patience) && call("POST", job + "/retry", Map.of(), null).exchange().ok()) {
      recordEnd(job, patience);
    }
  }

  /** Waits for the job to end, and records what it and the databases say. False if it does not. */
  private boolean recordEnd(String job, PhaseEnd patience) {
    Timed<JsonNode> state = patience.retry(() -> get(job), Migrating::hasEnded);
    Timed<JsonNode> results = patience.retry(() -> get(job + "/results"), it -> it.exchange().ok());
    boolean isKnown = hasEnded(state) && results.exchange().ok();
    edges.record(
        new JobEnd(
            results.exchange(),
            number,
            isKnown ? state.map(json -> json.at("/job/status").asText(), "") : "",
            DATABASES,
            state.map(json -> json.at("/job/done").asInt(), 0),
            results.map(Migrating::statuses, Map.of())));
    if (isKnown) {
      databases.forEach(database -> patience.retry(() -> look(database), RecordedCall::ok));
    }
    return isKnown;
  }

  private static boolean hasEnded(Timed<JsonNode> reply) {
    return reply.map(
        json ->
            !json.requiredAt("/job/status").asText().equals("running")
                && json.requiredAt("/job/under_way").asInt() == 0,
        false);
  }

  private static Map<String, String> statuses(JsonNode page) {
    return page.required("results")
        .valueStream()
        .collect(toMap(it -> it.path("database").asText(), it -> it.path("status").asText()));
  }

  private RecordedCall look(CheckedDatabase database) {
    Sql counts =
        Sql.of(
            "SELECT count(*) FILTER (WHERE job = ?), count(*) - count(DISTINCT job) FROM applied",
            number);
    Timed<Answer> reply = Edges.send(edges.any(), edge -> database.at(edge).execute(counts));
    return edges
        .record(
            new JobRows(
                reply.exchange(), database.name(), number, count(reply, 0), count(reply, 1)))
        .exchange();
  }

  private static long count(Timed<Answer> reply, int column) {
    return reply.exchange().ok()
        ? (Long) requireNonNull(requireNonNull(reply.body()).rows(0).rows().getFirst().get(column))
        : 0;
  }

  private Timed<JsonNode> get(String path) {
    return call("GET", path, Map.of(), null);
  }

  private Timed<JsonNode> call(
      String method, String path, Map<String, String> headers, @Nullable JsonNode body) {
    Timed<JsonNode> reply = tenant.call(edges.any(), method, tenant.path(path), headers, body);
    edges.record(new JobCall(reply.exchange(), anyDatabase().account(), method + " " + path));
    return reply;
  }
}
