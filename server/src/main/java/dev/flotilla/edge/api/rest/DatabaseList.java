package dev.flotilla.edge.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.routing.DatabasePage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** One answer to a list call: a page, or all pages as one streamed body, held one at a time. */
final class DatabaseList implements Pieces {
  /** Gives the databases that come after a name. */
  interface Source {
    CompletableFuture<DatabasePage> after(String name, int limit);
  }

  private final Source source;
  private final Predicate<Database> filter;
  private final Function<Database, ObjectNode> view;

  private String lastName = "";
  private boolean more = true;
  private boolean anyWritten;

  DatabaseList(Source source, Predicate<Database> filter, Function<Database, ObjectNode> view) {
    this.source = source;
    this.filter = filter;
    this.view = view;
  }

  CompletableFuture<Response> page(String cursor, int limit) {
    lastName = cursor;
    return fetch(limit)
        .thenApply(views -> {
          String next = more ? lastName : null;
          // Turso's CLI reads the second.
          return Response.json(
              ApiJson.object("databases", views)
                  .put("next_cursor", next)
                  .set("pagination", ApiJson.object().put("next", next)));
        });
  }

  /** The first page is fetched before the status is sent, so that a refusal is a clean error. */
  CompletableFuture<Response> whole() {
    return piece("{\"databases\":[")
        .thenApply(start ->
            more
                ? Response.streamed(ApiJson.CONTENT_TYPE, start, this)
                : Response.ok(ApiJson.CONTENT_TYPE, start));
  }

  @Override
  public boolean hasNext() {
    return more;
  }

  @Override
  public CompletableFuture<byte[]> next() {
    return piece("");
  }

  private CompletableFuture<byte[]> piece(String opening) {
    return fetch(Databases.MAX_PAGE)
        .thenApply(views -> {
          StringBuilder text = new StringBuilder(opening);
          for (ObjectNode database : views) {
            text.append(anyWritten ? "," : "").append(database);
            anyWritten = true;
          }
          return text.append(more ? "" : "]}").toString().getBytes(UTF_8);
        });
  }

  private CompletableFuture<List<ObjectNode>> fetch(int limit) {
    return source
        .after(lastName, limit)
        .thenApply(page -> {
          more = page.getMore();
          if (page.getDatabasesCount() > 0) {
            lastName = page.getDatabasesList().getLast().getName();
          }
          return page.getDatabasesList().stream().filter(filter).map(view).toList();
        });
  }
}
