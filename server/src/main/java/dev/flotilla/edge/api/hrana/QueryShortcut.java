package dev.flotilla.edge.api.hrana;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.ClientQuery;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.edge.query.QueryListener;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.hrana.Output;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Pool;
import dev.flotilla.wire.catalog.Route;
import org.jspecify.annotations.Nullable;

/** Serves one client loop's small queries from objects and buffers that it uses again. */
final class QueryShortcut implements Shortcut {
  /**
   * A smaller request or token is part of what its connection costs, and so not charged to the
   * budget.
   */
  private static final int FREE_BYTES = 2 << 10;

  private final ClientLoop clientLoop;
  private final QueryBodies bodies;
  private final KnownEndpoints known;
  private final Pool<Query> pool = new Pool<>(Query::new);
  private final AnswerFields fields = new AnswerFields();
  private final Buffer spelled = new Buffer();
  private final Output output = new Output(spelled);
  private @Nullable QueryEndpoint next;

  QueryShortcut(ClientLoop clientLoop, QueryBodies bodies, KnownEndpoints known) {
    this.clientLoop = clientLoop;
    this.bodies = bodies;
    this.known = known;
  }

  /** The older formats make HTTP errors of SQL's, which it has no code for. */
  static boolean takes(BodyFormat format) {
    return format instanceof BodyFormat.Pipeline || format instanceof BodyFormat.Cursor;
  }

  /** For the request whose head has just been read. */
  Shortcut to(QueryEndpoint endpoint) {
    next = endpoint;
    return this;
  }

  @Override
  public void serve(Head head, Buffer body, Responder responder) {
    QueryEndpoint endpoint = requireNonNull(next);
    responder.chargeTo(endpoint.tenant());
    if (TrackedTransactions.isContinuedBy(body)) {
      ByteString whole = body.toByteString();
      bodies
          .run(
              endpoint,
              Queries.Caller.overHttp(head.idempotencyKey(), responder),
              /* libsql= */ null,
              whole,
              () -> {})
          .exceptionally(
              thrown -> QueryBodies.refusal(endpoint.format(), null, whole, Failure.of(thrown)))
          .thenAccept(responder::send);
      return;
    }
    endpoint.access().checkCurrent();
    pool.take().start(endpoint, head, body, responder);
  }

  private final class Query implements QueryListener {
    private final ClientQuery query = new ClientQuery(clientLoop, this);
    private final Buffer requests = new Buffer();
    private @Nullable QueryEndpoint endpoint;
    private @Nullable Responder responder;
    private int heldBytes;

    void start(QueryEndpoint to, Head head, Buffer body, Responder from) {
      String baton = to.format().read(body, requests.clear());
      int bytes = Math.max(requests.size(), to.access().heapBytes());
      heldBytes = bytes > FREE_BYTES ? requests.size() + to.access().heapBytes() : 0;
      if (heldBytes > 0) {
        clientLoop.budget().checkRoom(to.tenant(), body.size(), heldBytes);
        clientLoop.budget().holdRequest(to.tenant(), heldBytes);
      }
      endpoint = to;
      responder = from;
      query.start(from, to.access(), baton, requests, head.idempotencyKey());
    }

    @Override
    public void onAnswer(Route database, String servedBy, Buffer answer) {
      QueryEndpoint to = requireNonNull(endpoint);
      Responder way = requireNonNull(responder);
      if (QueryBodies.isLarge(answer)) {
        bodies
            .respond(to, requests.take(), new Queries.Result(database, servedBy, answer.take()))
            .exceptionally(thrown -> Response.of(Failure.of(thrown)))
            .thenAccept(way::send);
      } else {
        sendSmall(to, database.getId(), servedBy, answer, way);
      }
      end();
    }

    private void sendSmall(
        QueryEndpoint to, String databaseId, String servedBy, Buffer answer, Responder way) {
      try {
        spelled.clear();
        to.format().write(requests, answer, output);
      } catch (RuntimeException e) {
        way.send(Failure.of(e));
        return;
      }
      way.send(fields.of(to.format().contentType(), databaseId, servedBy), spelled);
    }

    @Override
    public void onFailure(Failure failure) {
      if (failure.code() == Failure.Code.NOT_FOUND) {
        known.onGone(requireNonNull(endpoint).access().name());
      }
      requireNonNull(responder).send(failure);
      end();
    }

    private void end() {
      if (heldBytes > 0) {
        clientLoop.budget().releaseRequest(requireNonNull(endpoint).tenant(), heldBytes);
      }
      responder = null;
      if (query.isReusable() && requests.array().length <= Pool.KEPT_BYTES) {
        pool.give(this);
      }
    }
  }
}
