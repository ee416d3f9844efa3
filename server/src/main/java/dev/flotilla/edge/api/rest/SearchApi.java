package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Finder;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.search.AccountSearch;
import dev.flotilla.wire.search.DatabaseSearch;
import dev.flotilla.wire.search.Found;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The operator's calls that find accounts and databases, a page at a time. */
public final class SearchApi {
  private static final BaseEncoding CURSORS = BaseEncoding.base64Url().omitPadding();

  private final Management management;
  private final Finder finder;

  public SearchApi(Management management) {
    this.management = management;
    this.finder = management.finder();
  }

  public void addTo(Routes routes) {
    routes.forOperator(paged("/organizations").taking("prefix", "order"), this::accounts);
    routes.forOperator(paged("/databases").taking("prefix", "organization", "id"), this::databases);
    routes.forOperator(paged("/organizations/{org}/databases/{name}/branches"), this::branches);
  }

  private static Endpoint paged(String path) {
    return Endpoint.get(ADMIN + path).taking("limit", "cursor");
  }

  private CompletableFuture<?> accounts(ApiCall call) {
    CompletableFuture<Found> found =
        switch (call.parameter("order", "slug")) {
          case "slug" ->
              finder.accounts(
                  AccountSearch.newBuilder()
                      .setSlugPrefix(call.parameter("prefix", ""))
                      .setCursor(cursor(call))
                      .setLimit(call.limit())
                      .build());
          case "fullest" -> fullest(call);
          default -> throw Code.BAD_REQUEST.because("order must be slug or fullest");
        };
    return found.thenCompose(page ->
        finder
            .withUsage(page.getAccountsList())
            .thenApply(all -> page("organizations", all.stream().map(this::view).toList(), page)));
  }

  private CompletableFuture<Found> fullest(ApiCall call) {
    if (!call.parameter("prefix", "").isEmpty() || !cursor(call).isEmpty()) {
      throw Code.BAD_REQUEST.because("order=fullest gives one page, and takes no prefix or cursor");
    }
    return finder
        .fullest(call.limit())
        .thenApply(accounts -> Found.newBuilder().addAllAccounts(accounts).build());
  }

  private CompletableFuture<?> databases(ApiCall call) {
    DatabaseSearch.Builder search =
        search(call).setNamePrefix(call.parameter("prefix", "")).setId(call.parameter("id", ""));
    String slug = call.parameter("organization", "");
    CompletableFuture<DatabaseSearch.Builder> scoped =
        slug.isEmpty()
            ? completedFuture(search)
            : management
                .accounts()
                .identify(slug)
                .thenApply(account -> search.setAccount(account.account()));
    return scoped.thenCompose(this::find);
  }

  private CompletableFuture<?> branches(ApiCall call) {
    DatabaseSearch.Builder search = search(call);
    return management
        .accounts()
        .identify(call.get("org"))
        .thenCompose(account -> management.databases().describe(account, call.get("name")))
        .thenApply(object -> object.getDatabase())
        .thenCompose(parent -> find(search.setAccount(parent.getAccount()).setParent(parent)));
  }

  private CompletableFuture<ObjectNode> find(DatabaseSearch.Builder search) {
    return finder
        .databases(search.build())
        .thenApply(found -> {
          Map<Long, String> slugs =
              found.getAccountsList().stream().collect(toMap(Account::getId, Account::getSlug));
          return page(
              "databases",
              found.getDatabasesList().stream()
                  .map(database -> view(database, slugs.getOrDefault(database.getAccount(), "")))
                  .toList(),
              found);
        });
  }

  private static ObjectNode view(Database database, String slug) {
    return Views.forOperator(database).put("organization", slug);
  }

  private ObjectNode view(Finder.AccountWithUsage found) {
    return Views.account(found.account())
        .put("quota_used_up", management.usedUpQuota(found.account().getId()).orElse(null))
        .putPOJO("usage", found.usage().map(Views::usage).orElse(null));
  }

  private static ObjectNode page(String field, List<ObjectNode> views, Found found) {
    ByteString cursor = found.getCursor();
    return ApiJson.object(field, views)
        .put("next_cursor", cursor.isEmpty() ? null : CURSORS.encode(cursor.toByteArray()));
  }

  private static DatabaseSearch.Builder search(ApiCall call) {
    return DatabaseSearch.newBuilder().setCursor(cursor(call)).setLimit(call.limit());
  }

  private static ByteString cursor(ApiCall call) {
    String cursor = call.parameter("cursor", "");
    if (!CURSORS.canDecode(cursor)) {
      throw Code.BAD_REQUEST.because("cursor must be the next_cursor of an earlier page");
    }
    return ByteString.copyFrom(CURSORS.decode(cursor));
  }
}
