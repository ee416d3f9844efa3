package dev.flotilla.edge.api.route;

import com.google.protobuf.ByteString;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.http.Bridged;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.RequestLog;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Sender;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.audit.AuditEntry;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The table of management calls. An action runs only once the caller is known, and the parameters,
 * headers and body are all that its row declares. It answers with a {@link Response}, or with a
 * value to send as JSON.
 */
public final class Routes {
  public static final String ADMIN = "/admin/v1";
  public static final String ORGANIZATION = "/v1/organizations/{org}";

  /** Checks a call's token, on the connection's loop. */
  interface Handler {
    Admitted admit(ApiCall call);
  }

  /** Reads a call's body, on that loop too, and gives what is left for the node's loop to do. */
  interface Admitted {
    Supplier<CompletableFuture<Response>> read(ByteString body);
  }

  public interface AccountAction<B> {
    CompletableFuture<?> run(Claims.Api account, ApiCall call, B body);
  }

  private record Row(Endpoint endpoint, Handler handler) {}

  private final Callers callers;
  private final Auditor auditor;
  private final QueryScheduler nodeScheduler;
  private final List<Row> rows = new ArrayList<>();
  private final List<Row> openPages = new ArrayList<>();

  public Routes(Callers callers, Auditor auditor, QueryScheduler nodeScheduler) {
    this.nodeScheduler = nodeScheduler;
    this.callers = callers;
    this.auditor = auditor;
  }

  /** Adds a page that needs no token. It has one meaning, so monitors may add what they like. */
  public void forAnyone(String path, Function<ApiCall, CompletableFuture<?>> action) {
    Row page = new Row(Endpoint.get(path), call -> _ -> () -> respond(action.apply(call)));
    rows.add(page);
    openPages.add(page);
  }

  public void forOperator(Endpoint endpoint, Function<ApiCall, CompletableFuture<?>> action) {
    forOperator(endpoint, Bodies.None.class, (call, _) -> action.apply(call));
  }

  public <B extends Record> void forOperator(
      Endpoint endpoint, Class<B> bodyType, BiFunction<ApiCall, B, CompletableFuture<?>> action) {
    add(
        endpoint,
        call -> {
          callers.admitOperator(call);
          return bytes -> {
            Supplier<B> body = understand(call, bytes, bodyType);
            return () -> respond(action.apply(call, body.get()));
          };
        });
  }

  public void forAccount(
      Endpoint endpoint, BiFunction<Claims.Api, ApiCall, CompletableFuture<?>> action) {
    forAccount(endpoint, Bodies.None.class, (account, call, _) -> action.apply(account, call));
  }

  public <B extends Record> void forAccount(
      Endpoint endpoint, Class<B> bodyType, AccountAction<B> action) {
    add(
        endpoint.pattern().contains("{org}") ? endpoint : endpoint.taking(Callers.ORGANIZATION),
        call -> {
          Supplier<CompletableFuture<Claims.Api>> caller = callers.admitToAccount(call);
          return bytes -> {
            if (bytes.size() > QueryScheduler.LIGHT_BYTES) {
              return () ->
                  caller
                      .get()
                      .thenCompose(account ->
                          runInTurn(
                              account,
                              () ->
                                  action.run(
                                      account, call, understand(call, bytes, bodyType).get())));
            }
            Supplier<B> body = understand(call, bytes, bodyType);
            return () ->
                caller.get().thenCompose(account -> respond(action.run(account, call, body.get())));
          };
        });
  }

  /** A long body takes milliseconds to read and to check, as a list of tables or of keys does. */
  private CompletableFuture<Response> runInTurn(
      Claims.Api account, Supplier<CompletableFuture<?>> action) {
    return nodeScheduler.inTurn(Tenant.of(account.account()), action).thenCompose(Routes::respond);
  }

  private void add(Endpoint endpoint, Handler handler) {
    rows.add(new Row(endpoint, endpoint.method().equals("GET") ? handler : auditor.watch(handler)));
  }

  /** What is wrong with a call is thrown only as its body is taken, after the caller's checks. */
  private static <B extends Record> Supplier<B> understand(
      ApiCall call, ByteString bytes, Class<B> bodyType) {
    CompletableFuture<B> body =
        CompletableFuture.completedFuture(bytes)
            .thenApply(_ -> {
              call.endpoint().check(call.request());
              return Bodies.read(bytes, bodyType);
            });
    return () -> {
      call.deadline().checkNotRefused();
      return body.join();
    };
  }

  public List<String> list() {
    return rows.stream().map(row -> row.endpoint().toString()).toList();
  }

  public Service.Handler accept(RequestHead request, ClientLoop clientLoop) {
    List<String> allowed = new ArrayList<>();
    for (Row row : rows) {
      Optional<Map<String, String>> match = row.endpoint().match(request.path());
      if (match.isEmpty()) {
        continue;
      }
      if (row.endpoint().method().equals(request.method())) {
        return serve(row, request, match.get(), clientLoop);
      }
      allowed.add(row.endpoint().method());
    }
    return allowed.isEmpty()
        ? Service.Handler.of(Response.error(404, "NO_SUCH_ROUTE", "no call matches " + request))
        : wrongMethod(request, String.join(", ", allowed));
  }

  /** HAProxy checks a page with {@code OPTIONS}, so one that needs no token answers as to a GET. */
  public Service.Handler acceptOptions(RequestHead request, ClientLoop clientLoop) {
    return openPages.stream()
        .flatMap(page ->
            page
                .endpoint()
                .match(request.path())
                .map(match -> serve(page, request, match, clientLoop))
                .stream())
        .findFirst()
        .orElseGet(() -> Service.Handler.of(Response.empty(204)));
  }

  private static Service.Handler serve(
      Row row, RequestHead request, Map<String, String> placeholders, ClientLoop clientLoop) {
    Deadline deadline = new Deadline(clientLoop.context().loop());
    ApiCall call =
        new ApiCall(row.endpoint(), request, placeholders, deadline, AuditEntry.newBuilder());
    Admitted admitted = row.handler().admit(call);
    return Service.Handler.whole(
        clientLoop.budget(),
        Budget.SMALL_BYTES,
        /* intake= */ null,
        body -> {
          Supplier<CompletableFuture<Response>> answer =
              () -> Bridged.response(clientLoop.bridge(), admitted.read(body));
          return call.endpoint().is(Trait.HARMLESS)
              ? answer.get()
              : change(clientLoop.context(), call, answer);
        });
  }

  private static CompletableFuture<Response> change(
      NodeContext context, ApiCall call, Supplier<CompletableFuture<Response>> answer) {
    Sender sender = call.request().sender();
    Deadline deadline = call.deadline();
    deadline.begin(sender::age);
    // This loop may have to answer before the node's does, and both must give one id.
    String id = RequestLog.newId(context, call.request());
    call.audit().setRequestId(id);
    Supplier<CompletableFuture<Response>> verified =
        () ->
            sender
                .verify()
                .thenAccept(deadline::backdate)
                .exceptionally(thrown -> {
                  deadline.refuse(Failure.of(thrown));
                  return null;
                })
                .thenCompose(_ -> answer.get());
    return (call.endpoint().is(Trait.SLOW) ? verified.get() : deadline.keep(verified))
        .exceptionally(thrown -> RequestLog.label(Response.of(Failure.of(thrown)), id));
  }

  public static Service.Handler wrongMethod(RequestHead request, String allowed) {
    return Service.Handler.of(
        Response.error(405, "METHOD_NOT_ALLOWED", request + " is not allowed; use " + allowed)
            .with(HttpHeaderNames.ALLOW, allowed));
  }

  private static CompletableFuture<Response> respond(CompletableFuture<?> answer) {
    return answer.thenApply(
        value -> value instanceof Response response ? response : Response.json(value));
  }
}
