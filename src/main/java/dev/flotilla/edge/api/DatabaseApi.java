package dev.flotilla.edge.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Terms;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.http.Request;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.ChangeDatabase;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** An account's calls about its databases. */
final class DatabaseApi {

  /** What Turso's create takes, and this one does not. */
  private static final List<String> UNSUPPORTED =
      List.of("schema", "is_schema", "remote_encryption", "group_id");

  private static final List<String> UNSUPPORTED_SETTINGS =
      List.of("allow_attach", "allowed_ips", "allowed_aws_vpc_ids");

  private final Databases databases;
  private final Urls urls;

  DatabaseApi(Management management, Urls urls) {

    this.databases = management.databases();
    this.urls = urls;
  }

  void addTo(Routes routes) {
    routes.addTimed("POST", "/databases", this::create);
    add(routes, "GET", "", (account, call, _) -> list(account, call.request()));
    add(routes, "GET", "/{name}", (account, call, _) -> get(account, call));
    routes.addTimed("DELETE", "/databases/{name}", (account, call, _) -> delete(account, call));
    add(routes, "POST", "/{name}/auth/tokens", (account, call, _) -> mint(account, call));
    add(routes, "POST", "/{name}/auth/rotate", (account, call, _) -> rotate(account, call));
    add(routes, "GET", "/{name}/configuration", (account, call, _) -> configuration(account, call));
    add(routes, "PATCH", "/{name}/configuration", this::configure);
    add(routes, "GET", "/{name}/usage", (account, call, _) -> usage(account, call));
  }

  private void add(Routes routes, String method, String path, Routes.AccountAction action) {
    routes.addForAccount(method, "/databases" + path, action);
  }

  private CompletableFuture<?> create(Claims.Api account, Call call, Body body) {
    UNSUPPORTED.forEach(body::refuse);
    boolean wantsToken = body.flag("token").orElse(false);
    NewDatabase wanted =
        new NewDatabase(
            body.string("name"),
            body.string("group", AccountMap.DEFAULT_GROUP),
            call.request().idempotencyKey(),
            Configuration.newBuilder()
                .setSizeLimitBytes(body.size("size_limit").orElse(0L))
                .build(),
            body.object("seed").flatMap(DatabaseApi::source));
    return databases
        .create(account, wanted)
        .thenApply(database -> {
          ObjectNode answer = Json.object("database", view(account, call.request(), database));
          return wantsToken
              ? answer.put("jwt", databases.token(account, database, Terms.FULL))
              : answer;
        });
  }

  private static Optional<NewDatabase.Source> source(Body seed) {
    return switch (seed.string("type")) {
      case "database" ->
          Optional.of(new NewDatabase.Source(seed.string("name"), seed.time("timestamp")));
      // Any empty database takes an upload.
      case "database_upload" -> Optional.empty();
      default ->
          throw Code.BAD_REQUEST.because("a seed's type must be database or database_upload");
    };
  }

  private CompletableFuture<Response> list(Claims.Api account, Request request) {
    DatabaseList list =
        new DatabaseList(
            (after, limit) -> databases.list(account, after, limit),
            filter(request),
            database -> view(account, request, database));
    Optional<String> limit = request.parameter("limit");
    Optional<String> cursor = request.parameter("cursor");
    if (limit.isEmpty() && cursor.isEmpty()) {
      return list.whole();
    }
    int size =
        limit
            .map(text -> Objects.requireNonNullElse(Ints.tryParse(text), 0))
            .orElse(Databases.MAX_PAGE);
    return list.page(cursor.orElse(""), size);
  }

  private static Predicate<Database> filter(Request request) {
    if (request.parameter("parent").isPresent()) {
      throw Code.BAD_REQUEST.because(
          "the filter parent is not supported; each branch names its parent");
    }
    Optional<String> group = request.parameter("group");
    return database -> group.map(database.getGroup()::equals).orElse(true);
  }

  private CompletableFuture<?> get(Claims.Api account, Call call) {
    return databases
        .describe(account, call.get("name"))
        .thenApply(object ->
            Json.object(
                "database",
                view(account, call.request(), object.getDatabase())
                    .put("history_from", Views.time(object.getHistoryFromMillis()))));
  }

  private CompletableFuture<?> delete(Claims.Api account, Call call) {
    return databases
        .delete(account, call.get("name"), call.request().idempotencyKey())
        .thenApply(_ -> Json.object("database", call.get("name")));
  }

  private CompletableFuture<?> mint(Claims.Api account, Call call) {
    Terms terms = call.terms();
    return databases
        .describe(account, call.get("name"))
        .thenApply(
            object -> Json.object("jwt", databases.token(account, object.getDatabase(), terms)));
  }

  private CompletableFuture<?> rotate(Claims.Api account, Call call) {
    return databases
        .change(account, call.get("name"), ChangeDatabase.newBuilder().setRotateTokens(true))
        .thenApply(_ -> Json.object());
  }

  private CompletableFuture<?> configuration(Claims.Api account, Call call) {
    return databases
        .describe(account, call.get("name"))
        .thenApply(object -> Views.configuration(object.getDatabase()));
  }

  private CompletableFuture<?> configure(Claims.Api account, Call call, Body body) {
    UNSUPPORTED_SETTINGS.forEach(body::refuse);
    ChangeDatabase.Builder change = ChangeDatabase.newBuilder();
    body.size("size_limit").ifPresent(change::setSizeLimitBytes);
    body.flag("block_reads").ifPresent(change::setBlockReads);
    body.flag("block_writes").ifPresent(change::setBlockWrites);
    body.flag("delete_protection").ifPresent(change::setDeleteProtection);
    return databases.change(account, call.get("name"), change).thenApply(Views::configuration);
  }

  /** Turso's client reads {@code usage}, and its OpenAPI file says {@code total}. */
  private CompletableFuture<?> usage(Claims.Api account, Call call) {
    return databases
        .describe(account, call.get("name"))
        .thenApply(object -> {
          ObjectNode usage = Views.usage(object.getUsage());
          return Json.object(
              "database",
              Json.object()
                  .put("uuid", object.getDatabase().getRoute().getId())
                  .putPOJO("usage", usage)
                  .putPOJO("total", usage)
                  .putPOJO("instances", List.of()));
        });
  }

  private ObjectNode view(Claims.Api account, Request request, Database database) {
    return Views.database(database, urls.of(request, account.slug(), database.getName()));
  }
}
