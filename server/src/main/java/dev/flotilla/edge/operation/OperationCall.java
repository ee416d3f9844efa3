package dev.flotilla.edge.operation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.EndUser;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.operation.StoredOperation.StepText;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Fingerprints;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.OperationJson;
import dev.flotilla.hrana.OperationJson.Outcome;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.sandbox.StoredOperations;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of a stored operation, on a client loop. It is an ordinary pipeline, made from the
 * cached definition. If that has changed or refuses the call, the edge reads it again.
 */
public final class OperationCall {
  /** Only migrations that follow each other closely can use them up. */
  private static final int MAX_READS = 8;

  /** Two rows show that the name is not unique. */
  private static final String READ_SQL =
      "SELECT who, steps FROM " + StoredOperations.TABLE + " WHERE name = ? LIMIT 2";

  /** What encloses a batch's steps and closes its stream, at most. */
  private static final int FRAME_BYTES = 32;

  private static final ByteString CLOSE = Queries.closeRequest().toByteString();

  /**
   * A batch that runs nothing, but that its host takes for one which could have written, and so
   * keeps the call's earlier tries from writing. An app key is public, so its refused calls may not
   * take up the database's room for keys in that way.
   */
  private static final StepList SKIPPED_WRITE =
      StepList.newBuilder()
          .addSteps(
              Step.newBuilder()
                  .setCondition(Condition.newBuilder().setOr(Conditions.getDefaultInstance()))
                  .setStmt(Stmt.newBuilder().setSql("DELETE")))
          .build();

  /** The answer to a batch that has been committed, and the step whose rows the caller gets. */
  public record Done(Queries.Result result, int step) {}

  private record Batch(PreparedOperation operation, PreparedOperation.Binding binding) {}

  private final ClientLoop clientLoop;
  private final OperationCache cache;
  private final Access access;
  private final String databaseId;
  private final @Nullable EndUser user;
  private final String name;
  private final SortedMap<String, Value> arguments;
  private final Queries.Caller caller;
  private int reads;

  public OperationCall(
      ClientLoop clientLoop,
      OperationCache cache,
      Callee callee,
      SortedMap<String, Value> arguments,
      Queries.Caller caller) {
    this.access = callee.access();
    this.name = callee.name();
    Claims.ForEndUser claims = (Claims.ForEndUser) access.token().claims();
    this.clientLoop = clientLoop;
    this.cache = cache;
    this.databaseId = claims.database().route().getId();
    this.user = claims instanceof Claims.User it ? it.identity() : null;
    this.arguments = arguments;
    this.caller =
        caller.idempotencyKey().isEmpty()
            ? caller
            : caller.withKey(fingerprint(caller.idempotencyKey()));
  }

  /** The future fails with an {@link OperationFailure}, or with an ordinary failure. */
  public CompletableFuture<Done> run() {
    PreparedOperation cached = cache.get(databaseId, name);
    if (cached == null) {
      return readAndRun();
    }
    Batch batch;
    try {
      batch = batchOf(cached);
    } catch (Failure perhapsOutOfDate) {
      return readAndRun();
    }
    return run(batch);
  }

  private Batch batchOf(PreparedOperation operation) {
    return new Batch(
        operation, operation.bind(user, arguments, clientLoop.context().limits().requestBytes()));
  }

  private static Buffer encode(Batch batch) {
    Buffer out = new Buffer().reserve(batch.binding.batchBytes() + FRAME_BYTES);
    int request = WireWriter.begin(out, PipelineRequest.REQUESTS_FIELD_NUMBER);
    int run = WireWriter.begin(out, StreamRequest.BATCH_FIELD_NUMBER);
    int steps = WireWriter.begin(out, RunBatch.BATCH_FIELD_NUMBER);
    batch.operation.write(batch.binding, out);
    WireWriter.end(out, steps);
    WireWriter.end(out, run);
    WireWriter.end(out, request);
    return out;
  }

  /** A repeat is the same call even if the operation has been edited since. */
  private String fingerprint(String key) {
    List<ByteString> parts = new ArrayList<>();
    parts.add(ByteString.copyFromUtf8(user == null ? "" : user.sub()));
    parts.add(ByteString.copyFromUtf8(name));
    arguments.forEach((argument, value) -> {
      parts.add(ByteString.copyFromUtf8(argument));
      parts.add(value.toByteString());
    });
    return Fingerprints.regardlessOfSql(key, parts);
  }

  private CompletableFuture<Done> run(Batch batch) {
    return send(caller, batch.binding.batchBytes(), () -> encode(batch))
        .thenCompose(result -> {
          Outcome outcome = OperationJson.outcomeOf(result.answer());
          SqlError error = outcome.error().orElse(null);
          if (error == null) {
            // A repeat gets the first answer, which may be to another number of steps.
            checkState(
                outcome.succeeded() == batch.operation.size() || !caller.idempotencyKey().isEmpty(),
                "an operation has ended its own transaction");
            return completedFuture(done(result, outcome));
          }
          return isOutOfDate(outcome) ? readAndRun() : failedFuture(failureOf(error));
        });
  }

  private static Done done(Queries.Result result, Outcome outcome) {
    return new Done(result, /* step= */ outcome.succeeded() - 2);
  }

  private static boolean isOutOfDate(Outcome outcome) {
    String code = outcome.error().map(SqlError::getCode).orElse("");
    return code.equals("SQLITE_SCHEMA")
        || (outcome.succeeded() == PreparedOperation.GUARD && code.equals("SQLITE_ERROR"));
  }

  private static RuntimeException failureOf(SqlError error) {
    return switch (error.getCode()) {
      case "SQLITE_BUSY", "SQLITE_BUSY_SNAPSHOT" ->
          Code.UNAVAILABLE.because("another transaction holds the database");
      case "BLOCKED" -> Code.BLOCKED.because("a limit or a setting forbids the operation");
      case "QUOTA_EXCEEDED" -> Code.QUOTA_EXCEEDED.because("the database has used up a quota");
      default -> new OperationFailure(error);
    };
  }

  private CompletableFuture<Done> readAndRun() {
    if (++reads > MAX_READS) {
      return failedFuture(Code.UNAVAILABLE.because("the operation " + name + " keeps changing"));
    }
    Stmt.Builder read = Stmt.newBuilder().setSql(READ_SQL).addArgs(PreparedOperation.text(name));
    return look(List.of(
            StreamRequest.newBuilder().setExecute(Execute.newBuilder().setStmt(read)).build()))
        .thenCompose(result -> read(result, () -> storedIn(resultsOf(result).getFirst())))
        .thenCompose(this::prepare)
        .thenApply(operation -> operation.map(this::batchOf))
        .handle((batch, thrown) ->
            thrown != null ? repeatOr(thrown) : batch.map(this::run).orElseGet(this::readAndRun))
        .thenCompose(outcome -> outcome);
  }

  private StoredOperation storedIn(StreamResult result) {
    if (result.hasError() && !result.getError().getMessage().startsWith("no such table")) {
      throw failureOf(result.getError());
    }
    List<Row> rows = result.getOk().getExecute().getResult().getRowsList();
    if (rows.isEmpty()) {
      cache.remove(databaseId, name);
      throw Code.NOT_FOUND.because("there is no operation named " + name);
    }
    StoredOperation stored =
        new StoredOperation(name, rows.getFirst().getValues(0), rows.getFirst().getValues(1));
    if (rows.size() > 1) {
      throw stored.malformed("two rows have its name");
    }
    return stored;
  }

  /**
   * Has the database describe the steps. They are judged by the schema that the row goes with, so
   * this gives nothing if the row has changed again.
   */
  private CompletableFuture<Optional<PreparedOperation>> prepare(StoredOperation stored) {
    PreparedOperation cached = cache.get(databaseId, name);
    if (cached != null && cached.stored.equals(stored)) {
      return completedFuture(Optional.of(cached));
    }
    return clientLoop
        .work(access.tenant(), stored.steps().getText().size(), stored::parseSteps)
        .thenCompose(steps -> describe(stored, steps));
  }

  private CompletableFuture<Optional<PreparedOperation>> describe(
      StoredOperation stored, List<StepText> steps) {
    List<StreamRequest> requests = new ArrayList<>();
    requests.add(request(PreparedOperation.opening(stored, /* onlyReads= */ true)));
    for (StepText step : steps) {
      requests.add(
          StreamRequest.newBuilder().setDescribe(SqlText.newBuilder().setSql(step.sql())).build());
    }
    return look(requests)
        .thenCompose(result -> read(result, () -> prepared(stored, steps, result)));
  }

  private Optional<PreparedOperation> prepared(
      StoredOperation stored, List<StepText> steps, Queries.Result result) {
    if (isOutOfDate(OperationJson.outcomeOf(result.answer()))) {
      return Optional.empty();
    }
    List<DescribeResult> described =
        resultsOf(result).subList(1, 1 + steps.size()).stream()
            .map(OperationCall::description)
            .toList();
    PreparedOperation operation = new PreparedOperation(stored, steps, described);
    cache.put(databaseId, operation);
    return Optional.of(operation);
  }

  /** A row or a description may have megabytes, and a malformed operation is read for each call. */
  private <T> CompletableFuture<T> read(Queries.Result result, Supplier<T> reader) {
    int bytes = result.answer().size();
    return clientLoop
        .budget()
        .holding(access.tenant(), bytes, () -> clientLoop.work(access.tenant(), bytes, reader));
  }

  private static DescribeResult description(StreamResult result) {
    if (result.hasError()) {
      throw failureOf(result.getError());
    }
    return result.getOk().getDescribe().getResult();
  }

  /**
   * The operation may have gone since a first call under the same key was applied. An empty batch
   * gets that call's answer, if there is one.
   */
  private CompletableFuture<Done> repeatOr(Throwable refusal) {
    if (caller.idempotencyKey().isEmpty()) {
      return failedFuture(refusal);
    }
    StepList nothing = user == null ? StepList.getDefaultInstance() : SKIPPED_WRITE;
    return send(caller, encode(List.of(request(nothing))))
        .thenCompose(result -> {
          Outcome first = OperationJson.outcomeOf(result.answer());
          return first.succeeded() > 0 && first.error().isEmpty()
              ? completedFuture(done(result, first))
              : failedFuture(refusal);
        });
  }

  /** For a pipeline that only reads, so that a lost answer leaves no doubt. */
  private CompletableFuture<Queries.Result> look(List<StreamRequest> requests) {
    return Futures.unavailableIfLost(send(caller.withKey(""), encode(requests)));
  }

  private CompletableFuture<Queries.Result> send(Queries.Caller sender, Buffer requests) {
    return send(sender, requests.size(), () -> requests);
  }

  /** A call of two bytes can stand for megabytes, so they are built only once they have room. */
  private CompletableFuture<Queries.Result> send(
      Queries.Caller sender, int bytes, Supplier<Buffer> requests) {
    return clientLoop
        .budget()
        .holding(
            access.tenant(),
            (long) bytes + access.heapBytes(),
            () ->
                bytes <= QueryScheduler.LIGHT_BYTES
                    ? run(sender, requests.get())
                    : awaitRation(bytes)
                        .thenCompose(_ -> clientLoop.work(access.tenant(), bytes, requests))
                        .thenCompose(built -> run(sender, built)));
  }

  /** The arguments have been charged as they arrived. */
  private CompletableFuture<?> awaitRation(int bytes) {
    long addedBytes = bytes - arguments.values().stream().mapToLong(Value::getSerializedSize).sum();
    Duration pause = clientLoop.intake(access.tenant()).pauseAt(addedBytes, addedBytes);
    return pause.isZero()
        ? completedFuture(null)
        : Futures.delay(clientLoop.context().loop(), pause);
  }

  private CompletableFuture<Queries.Result> run(Queries.Caller sender, Buffer requests) {
    return clientLoop.run(access.checkCurrent(), "", requests.put(CLOSE), sender);
  }

  private static Buffer encode(List<StreamRequest> requests) {
    return Buffer.of(PipelineRequest.newBuilder().addAllRequests(requests).build());
  }

  private static StreamRequest request(StepList batch) {
    return StreamRequest.newBuilder().setBatch(RunBatch.newBuilder().setBatch(batch)).build();
  }

  private static List<StreamResult> resultsOf(Queries.Result result) {
    return Records.parse(Answer.parser(), result.answer().toByteString()).getResultsList();
  }
}
