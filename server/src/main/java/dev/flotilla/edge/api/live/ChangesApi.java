package dev.flotilla.edge.api.live;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.base.Splitter;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.api.live.DatabaseRoutes.Asked;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.http.Bridged;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.http.Service.Handler;
import dev.flotilla.edge.live.ChangeEvents;
import dev.flotilla.edge.live.CommitListener;
import dev.flotilla.edge.live.CountEvents;
import dev.flotilla.edge.live.CountEvents.RowAction;
import dev.flotilla.edge.live.EventIds;
import dev.flotilla.edge.live.EventStream;
import dev.flotilla.edge.live.Subscriptions;
import dev.flotilla.edge.live.TableFilter;
import dev.flotilla.edge.query.Access;
import dev.flotilla.protocol.TableAction;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.shard.TableRules;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The two streams of a database's commits. */
final class ChangesApi {
  private static final Endpoint CHANGES =
      Endpoint.get("/changes").taking("tables", DatabaseRoutes.TOKEN_PARAMETER);
  private static final Endpoint LISTEN =
      Endpoint.get("/beta/listen")
          .taking("table", DatabaseRoutes.TOKEN_PARAMETER)
          .takingMany("action");

  private final Subscriptions subscriptions;
  private final EventIds ids;
  private final Bridge bridge;

  ChangesApi(Subscriptions subscriptions, EventIds ids, Bridge bridge) {
    this.ids = ids;
    this.subscriptions = subscriptions;
    this.bridge = bridge;
  }

  void addTo(DatabaseRoutes routes) {
    routes.addForEndUsers(CHANGES, ChangesApi::watched, this::changes);
    routes.add(LISTEN, this::listen);
  }

  private static TableRules watched(Claims.ForEndUser token) {
    if (token.changes().isEmpty()) {
      throw Code.FORBIDDEN.because("the token's mint named no tables in \"changes\"");
    }
    TableRules.Builder rules = TableRules.newBuilder();
    token.changes().forEach(table -> rules.putOnTable(table, TableAction.DATA_READ.bit));
    return rules.build();
  }

  private Handler changes(Asked asked) {
    List<String> tables =
        asked
            .request()
            .parameter("tables")
            .filter(it -> !it.isEmpty())
            .map(Splitter.on(',').trimResults()::splitToList)
            .orElse(List.of());
    if (tables.contains("")) {
      throw Code.BAD_REQUEST.because("the parameter \"tables\" has an empty name");
    }
    TableFilter filter = new TableFilter(asked.access().grant(), tables);
    String lastId = asked.request().header("Last-Event-ID");
    ContentId after = lastId.isEmpty() ? null : ids.parse(lastId);
    return stream(asked, filter, after, listener -> new ChangeEvents(listener, filter, ids));
  }

  private Handler listen(Asked asked) {
    String table =
        asked
            .request()
            .parameter("table")
            .filter(name -> !name.isEmpty())
            .orElseThrow(() -> Code.BAD_REQUEST.because("the parameter \"table\" is required"));
    TableFilter filter = new TableFilter(asked.access().grant(), List.of(table));
    List<String> named = asked.request().parameters().get("action");
    Set<RowAction> actions =
        named == null
            ? EnumSet.allOf(RowAction.class)
            : named.stream().map(ChangesApi::action).collect(toImmutableSet());
    return stream(asked, filter, null, listener -> new CountEvents(listener, filter, actions));
  }

  private static RowAction action(String name) {
    return Arrays.stream(RowAction.values())
        .filter(action -> action.toString().equals(name))
        .findAny()
        .orElseThrow(() ->
            Code.BAD_REQUEST.because("the parameter \"action\" must be insert, update or delete"));
  }

  private Handler stream(
      Asked asked,
      TableFilter filter,
      @Nullable ContentId after,
      Function<CommitListener, EventStream> format) {
    Access access = asked.access();
    long heapBytes = asked.request().heapBytes() + filter.heapBytes() + access.heapBytes();
    Service.Sink open =
        () ->
            subscriptions
                .listen(access, after, heapBytes)
                .thenApply(format)
                .thenApply(
                    events -> Response.endless(EventStream.CONTENT_TYPE, events.opening(), events))
                .exceptionally(thrown -> refuse(Failure.of(thrown), after != null));
    return Bridged.handler(bridge, new Handler(Budget.SMALL_BYTES, open));
  }

  /** A browser that is coming back would give up for good on any status but 200. */
  private static Response refuse(Failure failure, boolean isComingBack) {
    int status = failure.code().httpStatus();
    if (!isComingBack || (status != 429 && status != 503)) {
      throw failure;
    }
    return Response.ok(EventStream.CONTENT_TYPE, EventStream.errorEvent(failure))
        .with(HttpHeaderNames.CACHE_CONTROL, "no-store");
  }
}
