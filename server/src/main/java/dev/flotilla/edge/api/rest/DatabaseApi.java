package dev.flotilla.edge.api.rest;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.flotilla.auth.Scope.DB_CONFIGURE;
import static dev.flotilla.auth.Scope.DB_CREATE;
import static dev.flotilla.auth.Scope.DB_DELETE;
import static dev.flotilla.auth.Scope.DB_MINT_TOKEN;
import static dev.flotilla.auth.Scope.DB_ROTATE_CREDS;
import static dev.flotilla.auth.Scope.READ;
import static dev.flotilla.edge.api.route.Routes.ORGANIZATION;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Powers;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Groups;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.RestoreCalls;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.LimitsChange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An account's calls about its databases. */
public final class DatabaseApi {
  record Create(
      String name,
      @Nullable String group,
      @Nullable String location,
      @Nullable Boolean token,
      Fields.@Nullable Size sizeLimit,
      @Nullable Boolean acceptPushes,
      @Nullable String expiration,
      @Nullable Seed seed,
      Fields.@Nullable Setting requestsPerSecond,
      Fields.@Nullable Setting requestMillis,
      @JsonDeserialize(using = LimitFields.QuotaReader.class) LimitFields.@Nullable Quota quota,
      Fields.@Nullable Unused schema,
      Fields.@Nullable Unused isSchema,
      Fields.@Nullable Unused groupId,
      Fields.@Nullable Unused useTursodb,
      Fields.@Nullable Unused remoteEncryption) {}

  /** Turso's CLI says {@code value} where its API says {@code name}. */
  record Seed(
      String type,
      @Nullable String name,
      @Nullable String value,
      Fields.@Nullable Time timestamp,
      @Nullable String checkpoint,
      @Nullable Boolean schemaOnly,
      Fields.@Nullable Unused url) {}

  record Restore(
      @Nullable String source, Fields.@Nullable Time timestamp, @Nullable String checkpoint) {}

  record Settings(
      Fields.@Nullable Size sizeLimit,
      @Nullable Boolean blockReads,
      @Nullable Boolean blockWrites,
      @Nullable Boolean acceptPushes,
      @Nullable ReadRegionsField readRegions,
      @Nullable Boolean deleteProtection,
      Fields.@Nullable Setting requestsPerSecond,
      Fields.@Nullable Setting requestMillis,
      @JsonDeserialize(using = LimitFields.QuotaReader.class) LimitFields.@Nullable Quota quota,
      @Nullable String expiration,
      Fields.@Nullable Unused allowAttach,
      Fields.@Nullable Unused allowedIps,
      Fields.@Nullable Unused allowedAwsVpcIds) {}

  private static final String DATABASES = ORGANIZATION + "/databases";
  private static final String DATABASE = DATABASES + "/{name}";
  private static final Pattern ID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Duration MAX_LIFETIME = Duration.ofDays(3_650);

  private final Databases databases;
  private final RestoreCalls restores;
  private final Groups groups;
  private final Urls urls;
  private final QueryScheduler scheduler;
  private final Consumer<DatabaseName> onDeleted;

  public DatabaseApi(
      Management management,
      Urls urls,
      QueryScheduler scheduler,
      Consumer<DatabaseName> onDeleted) {
    this.onDeleted = onDeleted;
    this.scheduler = scheduler;
    this.databases = management.databases();
    this.restores = management.restores();
    this.groups = management.groups();
    this.urls = urls;
  }

  public void addTo(Routes routes) {
    routes.forAccount(
        Endpoint.post(DATABASES).with(Trait.KEYED).openTo(DB_CREATE), Create.class, this::create);
    routes.forAccount(
        Endpoint.get(DATABASES).taking("group", "prefix", "parent", "limit", "cursor").openTo(READ),
        (account, call) -> list(account, call, parentId(call)));
    routes.forAccount(
        Endpoint.get(DATABASE + "/branches")
            .taking("group", "prefix", "limit", "cursor")
            .openTo(READ),
        this::branches);
    routes.forAccount(Endpoint.get(DATABASE).openTo(READ), this::get);
    routes.forAccount(Endpoint.delete(DATABASE).with(Trait.KEYED).openTo(DB_DELETE), this::delete);
    routes.forAccount(
        Endpoint.post(DATABASE + "/restore").with(Trait.SLOW).openTo(DB_CREATE),
        Restore.class,
        this::restore);
    routes.forAccount(
        Endpoint.post(DATABASE + "/auth/rotate").openTo(DB_ROTATE_CREDS), this::rotate);
    routes.forAccount(Endpoint.get(DATABASE + "/configuration").openTo(READ), this::configuration);
    routes.forAccount(
        Endpoint.patch(DATABASE + "/configuration").openTo(DB_CONFIGURE),
        Settings.class,
        this::configure);
  }

  private CompletableFuture<?> create(Claims.Api account, ApiCall call, Create body) {
    NewDatabase wanted =
        new NewDatabase(
            body.name(),
            Optional.ofNullable(body.group()),
            call.request().idempotencyKey(),
            firstConfiguration(body),
            Optional.ofNullable(body.seed()).flatMap(this::source),
            lifetime(requireNonNullElse(body.expiration(), "never")));
    Powers powers = account.powers();
    powers.checkDatabase(wanted.name());
    wanted.group().ifPresent(powers::checkWithin);
    wanted.source().map(NewDatabase.Source::name).ifPresent(powers::checkDatabase);
    if (Boolean.TRUE.equals(body.token())) {
      powers.require(DB_MINT_TOKEN);
    }
    scheduler.checkRoomForCreate(account.account());
    String usualGroup =
        Reaches.hasGroup(powers.reach()) ? powers.reach().getGroup() : AccountMap.DEFAULT_GROUP;
    return checkLocation(account, wanted.group().orElse(usualGroup), nullToEmpty(body.location()))
        .handle((_, thrown) ->
            thrown == null
                ? databases.create(account, wanted, call.deadline())
                : databases.refuse(account, wanted, Failure.of(thrown), call.deadline()))
        .thenCompose(outcome -> outcome)
        .thenApply(database -> Response.lateJson(() -> created(account, call, body, database)));
  }

  /** For any thread. */
  private ObjectNode created(Claims.Api account, ApiCall call, Create body, Database database) {
    ObjectNode answer = ApiJson.object("database", view(account, call.request(), database));
    return Boolean.TRUE.equals(body.token())
        ? answer.put("jwt", databases.token(account, database, TokenTerms.FULL))
        : answer;
  }

  private static Configuration firstConfiguration(Create body) {
    Configuration.Builder configuration =
        Configuration.newBuilder()
            .setSizeLimitBytes(body.sizeLimit() == null ? 0 : body.sizeLimit().bytes())
            .setAcceptPushes(Boolean.TRUE.equals(body.acceptPushes()));
    LimitsChange limits =
        LimitFields.change(body.requestsPerSecond(), body.requestMillis(), body.quota());
    return (limits.hasSet() ? configuration.setLimits(limits.getSet()) : configuration).build();
  }

  /** Turso's CLI repeats the group's location. */
  private CompletableFuture<?> checkLocation(Claims.Api account, String group, String location) {
    if (location.isEmpty()) {
      return completedFuture(null);
    }
    return groups
        .get(account, group)
        .thenAccept(found -> {
          if (!found.getLocation().equals(location)) {
            throw Code.BAD_REQUEST.because(
                "\"location\" can only be the group's; create a group in that location, and use"
                    + " it");
          }
        });
  }

  private Optional<NewDatabase.Source> source(Seed seed) {
    List<String> names =
        Stream.of(seed.name(), seed.value()).filter(Objects::nonNull).distinct().toList();
    Optional<Instant> at = Optional.ofNullable(seed.timestamp()).map(Fields.Time::instant);
    boolean schemaOnly = Boolean.TRUE.equals(seed.schemaOnly());
    return switch (seed.type()) {
      case "database" -> {
        if (names.size() != 1) {
          throw Code.BAD_REQUEST.because("a branch needs one source, in the field \"seed.name\"");
        }
        yield Optional.of(
            new NewDatabase.Source(
                names.getFirst(), at, Optional.ofNullable(seed.checkpoint()), schemaOnly));
      }
      case "database_upload" -> {
        if (!names.isEmpty() || at.isPresent() || seed.checkpoint() != null || schemaOnly) {
          throw Code.BAD_REQUEST.because("a seed of the type database_upload has no other fields");
        }
        yield Optional.empty(); // Any empty database takes an upload.
      }
      default ->
          throw Code.BAD_REQUEST.because("a seed's type must be database or database_upload");
    };
  }

  /** Zero for never. */
  private static Duration lifetime(String expiration) {
    Duration lifetime = TokenTerms.lifetime(expiration).orElse(Duration.ZERO);
    if (lifetime.compareTo(MAX_LIFETIME) > 0) {
      throw Code.BAD_REQUEST.because("expiration must be at most " + MAX_LIFETIME.toDays() + "d");
    }
    return lifetime;
  }

  private static String parentId(ApiCall call) {
    Optional<String> id = call.parameter("parent");
    if (id.isPresent() && !ID.matcher(id.get()).matches()) {
      throw Code.BAD_REQUEST.because(
          "parent must be a DbId; to go by a name, use /databases/{name}/branches");
    }
    return id.orElse("");
  }

  private CompletableFuture<?> branches(Claims.Api account, ApiCall call) {
    return databases
        .describe(account, call.get("name"))
        .thenCompose(parent -> list(account, call, parent.getDatabase().getRoute().getId()));
  }

  private CompletableFuture<Response> list(Claims.Api account, ApiCall call, String parentId) {
    Reach reach = Filters.reach(account, call);
    DatabaseList list =
        new DatabaseList(
            (after, limit) -> databases.list(account, reach, parentId, after, limit),
            filter(call),
            database -> view(account, call.request(), database));
    Optional<String> limit = call.parameter("limit");
    Optional<String> cursor = call.parameter("cursor");
    if (limit.isEmpty() && cursor.isEmpty()) {
      return list.whole();
    }
    int size =
        limit
            .map(text -> Objects.requireNonNullElse(Ints.tryParse(text), 0))
            .orElse(Databases.MAX_PAGE);
    return list.page(cursor.orElse(""), size);
  }

  private static Predicate<Database> filter(ApiCall call) {
    Optional<String> group = call.parameter("group");
    return database -> group.map(database.getGroup()::equals).orElse(true);
  }

  private CompletableFuture<?> get(Claims.Api account, ApiCall call) {
    return databases
        .describe(account, call.get("name"))
        .thenApply(object ->
            ApiJson.object(
                "database",
                view(account, call.request(), object.getDatabase())
                    .put("history_from", Views.time(object.getHistoryFromMillis()))));
  }

  private CompletableFuture<?> delete(Claims.Api account, ApiCall call) {
    return databases
        .delete(account, call.get("name"), call.request().idempotencyKey(), call.deadline())
        .thenApply(deleted -> {
          onDeleted.accept(new DatabaseName(account.account(), call.get("name")));
          if (deleted.getReplayed()) {
            call.audit().putDetails("replayed", "true");
          }
          return ApiJson.object("database", call.get("name"));
        });
  }

  private CompletableFuture<?> restore(Claims.Api account, ApiCall call, Restore body) {
    if (body.source() == null && body.timestamp() == null && body.checkpoint() == null) {
      throw Code.BAD_REQUEST.because("a restore needs \"timestamp\", \"checkpoint\" or \"source\"");
    }
    String name = call.get("name");
    String source = requireNonNullElse(body.source(), name);
    // A token that may only make databases must not be able to overwrite one.
    account.powers().require(DB_CONFIGURE);
    account.powers().checkDatabase(source);
    Optional<Instant> at = Optional.ofNullable(body.timestamp()).map(Fields.Time::instant);
    return restores
        .restore(
            account,
            name,
            new NewDatabase.Source(
                source, at, Optional.ofNullable(body.checkpoint()), /* schemaOnly= */ false),
            call.deadline(),
            call.request().sender()::isWaiting)
        .thenApply(_ -> ApiJson.object("database", name));
  }

  private CompletableFuture<?> rotate(Claims.Api account, ApiCall call) {
    return databases
        .change(
            account,
            call.get("name"),
            ChangeDatabase.newBuilder().setRotateTokens(true),
            call.deadline())
        .thenApply(_ -> ApiJson.object());
  }

  private CompletableFuture<?> configuration(Claims.Api account, ApiCall call) {
    return databases
        .describe(account, call.get("name"))
        .thenApply(object -> Views.configuration(object.getDatabase()));
  }

  private CompletableFuture<?> configure(Claims.Api account, ApiCall call, Settings body) {
    ChangeDatabase.Builder change =
        ChangeDatabase.newBuilder()
            .setLimits(
                LimitFields.change(body.requestsPerSecond(), body.requestMillis(), body.quota()));
    Optional.ofNullable(body.sizeLimit()).ifPresent(size -> change.setSizeLimitBytes(size.bytes()));
    Optional.ofNullable(body.readRegions()).ifPresent(it -> change.setReadRegions(it.value()));
    Optional.ofNullable(body.blockReads()).ifPresent(change::setBlockReads);
    Optional.ofNullable(body.blockWrites()).ifPresent(change::setBlockWrites);
    Optional.ofNullable(body.acceptPushes()).ifPresent(change::setAcceptPushes);
    Optional.ofNullable(body.deleteProtection()).ifPresent(change::setDeleteProtection);
    if (body.expiration() != null) {
      if (!lifetime(body.expiration()).isZero()) {
        account.powers().require(DB_DELETE);
      }
      change.setLifetimeSeconds(lifetime(body.expiration()).toSeconds());
    }
    return databases
        .change(account, call.get("name"), change, call.deadline())
        .thenApply(Views::configuration);
  }

  private ObjectNode view(Claims.Api account, RequestHead request, Database database) {
    ObjectNode view =
        Views.database(database, urls.of(request, account.slug(), database.getName()));
    return Reaches.coversParent(account.reach(), database) ? view : view.putNull("parent");
  }
}
