package dev.flotilla.edge.api.live;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.api.hrana.QueryBodies;
import dev.flotilla.edge.api.live.DatabaseRoutes.Asked;
import dev.flotilla.edge.api.route.Bodies;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Bridged;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service.Handler;
import dev.flotilla.edge.operation.Callee;
import dev.flotilla.edge.operation.OperationCache;
import dev.flotilla.edge.operation.OperationCall;
import dev.flotilla.edge.operation.OperationFailure;
import dev.flotilla.edge.operation.SignIns;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.OperationJson;
import dev.flotilla.protocol.TableAction;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.Value;
import dev.flotilla.wire.shard.TableRules;
import java.time.Instant;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The two calls of an app's end users, below its database's URL. */
record OperationApi(ClientLoop clientLoop, OperationCache operations, SignIns signIns) {
  record SignIn(String jwt) {}

  static final Endpoint CALL = Endpoint.post("/call/{operation}").with(Trait.KEYED);

  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,64}");
  private static final int MAX_SIGN_IN_BYTES = 16 << 10;

  /** As a token for tables, an operation can change no definition, its own least of all. */
  private static final TableRules ALL_ROWS =
      TableRules.newBuilder()
          .setOnAll(
              TableAction.DATA_READ.bit
                  | TableAction.DATA_ADD.bit
                  | TableAction.DATA_UPDATE.bit
                  | TableAction.DATA_DELETE.bit)
          .build();

  void addTo(DatabaseRoutes routes) {
    routes.addForEndUsers(CALL, _ -> ALL_ROWS, this::call);
    routes.addForEndUsers(
        Endpoint.post("/sign-in").with(Trait.HARMLESS),
        _ -> TableRules.getDefaultInstance(),
        this::signIn);
  }

  static Callee calleeOf(Asked asked) {
    if (!(asked.access().token().claims() instanceof Claims.ForEndUser)) {
      throw Code.FORBIDDEN.because("an operation is called with a user token or an app key");
    }
    String name = requireNonNull(asked.placeholders().get("operation"));
    if (!NAME.matcher(name).matches()) {
      throw Code.BAD_REQUEST.because(
          "an operation's name must be 1 to 64 letters, digits, underscores, dots and dashes");
    }
    return new Callee(asked.access(), name);
  }

  private Handler call(Asked asked) {
    Callee callee = calleeOf(asked);
    Access access = callee.access();
    RequestHead request = asked.request();
    Queries.Caller caller = Queries.Caller.overHttp(request.idempotencyKey(), request);
    Budget budget = clientLoop.budget();
    return Handler.whole(
        budget,
        clientLoop.context().limits().requestBytes(),
        clientLoop.intake(access),
        body ->
            budget
                .decode(
                    body.size(), () -> OperationJson.readArguments(Buffer.wrap(body.toByteArray())))
                .thenCompose(arguments -> run(callee, arguments, caller))
                .thenCompose(done -> respond(access, done))
                .exceptionally(OperationApi::refuse));
  }

  CompletableFuture<OperationCall.Done> run(
      Callee callee, SortedMap<String, Value> arguments, Queries.Caller caller) {
    return new OperationCall(clientLoop, operations, callee, arguments, caller).run();
  }

  CompletableFuture<Response> respond(Access access, OperationCall.Done done) {
    return QueryBodies.respondInJson(
        clientLoop.budget(),
        access.tenant(),
        done.result(),
        out -> OperationJson.writeRows(done.result().answer(), done.step(), out));
  }

  static Response refuse(Throwable thrown) {
    return Throwables.getRootCause(thrown) instanceof OperationFailure failure
        ? Response.error(400, failure.code(), failure.getMessage())
        : Response.of(Failure.of(thrown));
  }

  private Handler signIn(Asked asked) {
    Access access = asked.access();
    if (!(access.token().claims() instanceof Claims.AppKey key)) {
      throw Code.FORBIDDEN.because("a sign-in needs an app key");
    }
    return Handler.whole(
        clientLoop.budget(),
        MAX_SIGN_IN_BYTES,
        /* intake= */ null,
        body -> {
          String jwt = Bodies.read(body, SignIn.class).jwt();
          return Bridged.response(
              clientLoop.bridge(),
              () -> signIns.signIn(access.checkCurrent(), key, jwt).thenApply(OperationApi::view));
        });
  }

  private static Response view(SignIns.UserSession session) {
    return Response.json(
        ApiJson.object("jwt", session.jwt())
            .put("expires_at", Instant.ofEpochSecond(session.expiresAtSeconds()).toString()));
  }
}
