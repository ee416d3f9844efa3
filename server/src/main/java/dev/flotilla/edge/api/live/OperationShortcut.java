package dev.flotilla.edge.api.live;

import static java.util.Objects.requireNonNull;

import dev.flotilla.edge.api.hrana.AnswerFields;
import dev.flotilla.edge.api.hrana.QueryBodies;
import dev.flotilla.edge.api.route.Headers;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.operation.Callee;
import dev.flotilla.edge.operation.OperationCall;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.OperationJson;
import dev.flotilla.hrana.Output;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.BytesCache;
import dev.flotilla.runtime.Failure;
import org.jspecify.annotations.Nullable;

/** Serves one client loop's small calls of stored operations, without routing each one anew. */
final class OperationShortcut implements Shortcut {
  private static final String BEFORE_NAME = "/call/";

  private final OperationApi api;
  private final DatabaseRoutes routes;
  private final BytesCache<Callee> known;
  private final Buffer key = new Buffer();
  private final AnswerFields fields = new AnswerFields();
  private final Buffer rows = new Buffer();
  private final Output output = new Output(rows);
  private @Nullable Callee next;

  OperationShortcut(OperationApi api, DatabaseRoutes routes) {
    this.api = api;
    this.routes = routes;
    this.known = api.operations().callees;
  }

  /** Null if the request is for something else, or is to be refused. */
  @Nullable Shortcut find(Head head, Responder responder) {
    String target = head.target();
    if (!target.startsWith(BEFORE_NAME, target.lastIndexOf('/') + 1 - BEFORE_NAME.length())
        || head.contentLength() > api.clientLoop().context().limits().requestBytes()
        || Headers.mayRefuse(head)) {
      return null;
    }
    next = known.get(routes.identify(head, key.clear()));
    if (next == null) {
      try {
        next =
            routes
                .ask(OperationApi.CALL, responder.request())
                .map(OperationApi::calleeOf)
                .orElse(null);
      } catch (Failure refusal) {
        return null;
      }
      if (next == null) {
        return null;
      }
      known.put(key, next);
    }
    return this;
  }

  @Override
  public void serve(Head head, Buffer body, Responder responder) {
    Callee callee = requireNonNull(next);
    callee.access().checkCurrent();
    responder.chargeTo(callee.access().tenant());
    api.clientLoop().context().memoryGuard().admit(callee.access().tenant());
    Queries.Caller caller = Queries.Caller.overHttp(head.idempotencyKey(), responder);
    api.run(callee, OperationJson.readArguments(body), caller)
        .thenAccept(done -> respond(callee, done, responder))
        .exceptionally(thrown -> {
          responder.send(OperationApi.refuse(thrown));
          return null;
        });
  }

  private void respond(Callee callee, OperationCall.Done done, Responder responder) {
    Queries.Result result = done.result();
    if (QueryBodies.isLarge(result.answer())) {
      api.respond(callee.access(), done)
          .exceptionally(OperationApi::refuse)
          .thenAccept(responder::send);
      return;
    }
    rows.clear();
    OperationJson.writeRows(result.answer(), done.step(), output);
    responder.send(fields.of(ApiJson.CONTENT_TYPE, result.databaseId(), result.servedBy()), rows);
  }
}
