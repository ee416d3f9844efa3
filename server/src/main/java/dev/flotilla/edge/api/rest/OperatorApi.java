package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Accounts;
import dev.flotilla.edge.manage.Fleet.Overridden;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.control.LimitsChange;
import dev.flotilla.wire.control.UpdateAccount;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls below {@code /admin/v1}, which take the admin token. */
public final class OperatorApi {
  record NewAccount(
      String slug,
      @Nullable String region,
      Fields.@Nullable Count storageLimitBytes,
      Fields.@Nullable Count historySeconds) {}

  /** Here a null is not the same as an absent field: it brings the default back. */
  record AccountChange(
      Fields.@Nullable Setting storageLimitBytes,
      Fields.@Nullable Setting historySeconds,
      Fields.@Nullable Setting requestsPerSecond,
      Fields.@Nullable Setting requestMillis,
      @JsonDeserialize(using = LimitFields.QuotaReader.class) LimitFields.@Nullable Quota quota,
      @Nullable Boolean suspended) {}

  record Consent(@Nullable Boolean acceptDataLoss, @Nullable Boolean discardBackup) {}

  record RestoreConsent(@Nullable Boolean acceptDataLoss, @Nullable Boolean acceptOlder) {}

  record RegionConsent(
      String to, @Nullable Boolean acceptDataLoss, @Nullable Boolean acceptOlder) {}

  private static final String RESTORE_RISK = "a restore loses the writes that the backup lacks";
  private static final String ACCOUNT = ADMIN + "/organizations/{org}";
  private static final Duration DEFAULT_HISTORY = Duration.ofDays(1);
  private static final Duration MAX_HISTORY = Duration.ofDays(3_650);

  private final Management management;
  private final Accounts accounts;

  public OperatorApi(Management management) {
    this.management = management;
    this.accounts = management.accounts();
  }

  public void addTo(Routes routes) {
    routes.forOperator(Endpoint.post(ADMIN + "/organizations"), NewAccount.class, this::create);
    routes.forOperator(Endpoint.get(ACCOUNT), this::get);
    routes.forOperator(Endpoint.patch(ACCOUNT), AccountChange.class, this::update);
    routes.forOperator(Endpoint.delete(ACCOUNT).taking("force"), this::delete);
    routes.forOperator(Endpoint.post(ACCOUNT + "/auth/tokens").with(Trait.HARMLESS), this::mint);
    routes.forOperator(Endpoint.get(ACCOUNT + "/databases/{name}"), this::locate);
    routes.forOperator(
        Endpoint.post(ADMIN + "/shards/{shard}/override").with(Trait.SLOW),
        Consent.class,
        this::override);
    routes.forOperator(
        Endpoint.post(ADMIN + "/shards/{shard}/restore").with(Trait.SLOW),
        RestoreConsent.class,
        this::restore);
    routes.forOperator(
        Endpoint.post(ADMIN + "/regions/{region}/restore").with(Trait.SLOW),
        RegionConsent.class,
        this::restoreRegion);
    routes.forOperator(Endpoint.delete(ADMIN + "/quarantine/{id}").with(Trait.SLOW), this::release);
  }

  private CompletableFuture<?> create(ApiCall call, NewAccount body) {
    Fields.Count limit = body.storageLimitBytes();
    Fields.Count history = body.historySeconds();
    return accounts
        .create(
            body.slug(),
            Strings.nullToEmpty(body.region()),
            limit == null ? OptionalLong.empty() : OptionalLong.of(limit.value()),
            history == null ? OptionalLong.empty() : OptionalLong.of(checkHistory(history.value())),
            call.deadline())
        .thenCompose(account -> withToken(account, call));
  }

  private CompletableFuture<?> get(ApiCall call) {
    return accounts.get(call.get("org")).thenApply(Views::account);
  }

  private CompletableFuture<?> update(ApiCall call, AccountChange body) {
    Fields.Setting limit = body.storageLimitBytes();
    Fields.Setting history = body.historySeconds();
    LimitsChange limits =
        LimitFields.change(body.requestsPerSecond(), body.requestMillis(), body.quota());
    if (limit == null
        && history == null
        && body.suspended() == null
        && limits.equals(LimitsChange.getDefaultInstance())) {
      throw Code.BAD_REQUEST.because(
          "the body needs \"storage_limit_bytes\" or \"history_seconds\", a limit on use, or"
              + " \"suspended\"");
    }
    UpdateAccount.Builder change =
        UpdateAccount.newBuilder().setKeepStorageLimit(limit == null).setLimits(limits);
    Optional.ofNullable(body.suspended()).ifPresent(change::setSuspended);
    if (limit != null) {
      limit.value().ifPresent(change::setStorageLimitBytes);
    }
    if (history != null) {
      change.setHistorySeconds(checkHistory(history.value().orElse(DEFAULT_HISTORY.toSeconds())));
    }
    return accounts
        .identify(call.get("org"))
        .thenCompose(account ->
            accounts.update(change.setAccount(account.account()).build(), call.deadline()))
        .thenApply(Views::account);
  }

  private CompletableFuture<?> delete(ApiCall call) {
    String force = call.parameter("force", "false");
    if (!List.of("true", "false").contains(force)) {
      throw Code.BAD_REQUEST.because("force must be true or false");
    }
    return accounts
        .identifyForRemoval(call.get("org"), call.deadline())
        .thenCompose(account -> accounts.delete(account, force.equals("true"), call.deadline()))
        .thenApply(Views::account);
  }

  private static long checkHistory(long seconds) {
    if (seconds < 1 || seconds > MAX_HISTORY.toSeconds()) {
      throw Code.BAD_REQUEST.because(
          "\"history_seconds\" must be from 1 to " + MAX_HISTORY.toSeconds());
    }
    return seconds;
  }

  private CompletableFuture<?> override(ApiCall call, Consent body) {
    int shard =
        shardAtRisk(
            call,
            body.acceptDataLoss(),
            "an override loses the writes that only the absent members hold");
    CompletableFuture<Overridden> overridden =
        Boolean.TRUE.equals(body.discardBackup())
            ? management.fleet().override(shard, call.deadline()).thenApply(Overridden::by)
            : management.fleet().overrideOrRestore(shard, call.deadline());
    return overridden.thenApply(it ->
        ApiJson.object()
            .put("shard", shard)
            .putPOJO("members", it.members())
            .put("restored", it.isRestored()));
  }

  private CompletableFuture<?> restore(ApiCall call, RestoreConsent body) {
    int shard = shardAtRisk(call, body.acceptDataLoss(), RESTORE_RISK);
    return management
        .fleet()
        .restore(shard, Boolean.TRUE.equals(body.acceptOlder()), call.deadline())
        .thenApply(loading ->
            ApiJson.object()
                .put("shard", shard)
                .put("done", loading.getDone())
                .put("bytes", loading.getBytes())
                .put("total_bytes", loading.getTotalBytes())
                .put(
                    "as_of",
                    loading.getAsOfMillis() == 0 ? null : Views.time(loading.getAsOfMillis()))
                .putPOJO("missing", List.copyOf(loading.getMissingList())));
  }

  private CompletableFuture<?> restoreRegion(ApiCall call, RegionConsent body) {
    checkAccepted(body.acceptDataLoss(), RESTORE_RISK);
    return management
        .regionRestores()
        .begin(
            call.get("region"), body.to(), Boolean.TRUE.equals(body.acceptOlder()), call.deadline())
        .thenApply(shards -> ApiJson.object().putPOJO("shards", List.copyOf(shards)));
  }

  private static int shardAtRisk(ApiCall call, @Nullable Boolean accepted, String risk) {
    Integer shard = Ints.tryParse(call.get("shard"));
    if (shard == null) {
      throw Code.BAD_REQUEST.because("a shard is named by its number");
    }
    checkAccepted(accepted, risk);
    return shard;
  }

  private static void checkAccepted(@Nullable Boolean accepted, String risk) {
    if (!Boolean.TRUE.equals(accepted)) {
      throw Code.BAD_REQUEST.because(risk + "; to accept that, send \"accept_data_loss\": true");
    }
  }

  private CompletableFuture<?> release(ApiCall call) {
    String id = call.get("id");
    return management
        .fleet()
        .release(id, call.deadline())
        .thenApply(missed -> ApiJson.object().put("id", id).putPOJO("unreachable", missed));
  }

  private CompletableFuture<?> mint(ApiCall call) {
    return accounts.get(call.get("org")).thenCompose(account -> withToken(account, call));
  }

  private CompletableFuture<?> locate(ApiCall call) {
    return accounts
        .identify(call.get("org"))
        .thenCompose(account -> management.databases().describe(account, call.get("name")))
        .thenApply(object ->
            Views.forOperator(object.getDatabase())
                .put("organization", call.get("org"))
                .put("leader", object.getLeader())
                .putPOJO("replicas", List.copyOf(object.getReplicasList()))
                .putPOJO("reads_by_copy", new TreeMap<>(object.getReadsByCopyMap()))
                .put("history_from", Views.time(object.getHistoryFromMillis()))
                .putPOJO("configuration", Views.configuration(object.getDatabase()))
                .putPOJO("usage", Views.usage(object.getUsage())));
  }

  private CompletableFuture<ObjectNode> withToken(Account account, ApiCall call) {
    return management
        .apiTokens()
        .forOperator(account, call.deadline())
        .thenApply(token -> Views.account(account).put("api_token", token));
  }
}
