package dev.flotilla.edge.api.rest;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.flotilla.auth.Scope.DB_MINT_TOKEN;
import static dev.flotilla.auth.Scope.READ;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Powers;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.manage.Accounts;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Groups;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobKeys;
import dev.flotilla.job.JobScripts;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ReduceQuery;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.Selection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An account's calls about its jobs. Each goes to its ledger shard, and none to the centre. */
public final class JobApi {
  record Create(
      Select select,
      String sql,
      @Nullable Boolean readOnly,
      Fields.@Nullable Count ifUserVersion,
      @Nullable Boolean dryRun,
      Fields.@Nullable Count canary,
      Fields.@Nullable Count maxFailures) {}

  record Select(
      @Nullable String group, @Nullable String prefix, @Nullable List<@Nullable String> names) {}

  record Reduce(String sql) {}

  private static final String JOBS = Routes.ORGANIZATION + "/jobs";
  private static final String JOB = JOBS + "/{job}";
  private static final String OPERATORS_JOBS = Routes.ADMIN + "/organizations/{org}/jobs";
  private static final int MAX_PAGE = 1_000;

  /** No page of results is larger before it is encoded. */
  private static final int RESERVED_BYTES = 3 << 20;

  /** This timeout covers an election, and listing the most targets that a job may have. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final NodeContext context;
  private final ShardClient shards;
  private final Budget budget;
  private final Groups groups;
  private final Accounts accounts;

  public JobApi(NodeContext context, Management management, ShardClient shards, Budget budget) {
    this.budget = budget;
    this.context = context;
    this.shards = shards;
    this.groups = management.groups();
    this.accounts = management.accounts();
  }

  public void addTo(Routes routes) {
    // A job runs SQL and shows rows, which is the power of a token that can mint a database's.
    routes.forAccount(
        Endpoint.post(JOBS).with(Trait.KEYED, Trait.SLOW).openTo(DB_MINT_TOKEN),
        Create.class,
        this::create);
    routes.forAccount(
        Endpoint.get(JOBS).openTo(READ, DB_MINT_TOKEN), (account, _) -> list(account));
    routes.forAccount(
        Endpoint.get(JOB).openTo(READ, DB_MINT_TOKEN),
        (account, call) -> get(account, call).thenApply(JobViews::answer));
    routes.forAccount(
        resultsOf(JOB).openTo(DB_MINT_TOKEN),
        (account, call) -> ifReached(account, call, () -> results(account, call)));
    routes.forAccount(
        Endpoint.post(JOB + "/cancel").with(Trait.SLOW).openTo(DB_MINT_TOKEN),
        (account, call) ->
            ifReached(account, call, () -> change(account, JobCalls.CANCEL, ref(account, call))));
    routes.forAccount(
        Endpoint.post(JOB + "/retry").with(Trait.SLOW).openTo(DB_MINT_TOKEN),
        (account, call) -> ifReached(account, call, () -> retry(account, call)));
    routes.forAccount(
        Endpoint.post(JOB + "/reduce").with(Trait.HARMLESS).openTo(DB_MINT_TOKEN),
        Reduce.class,
        (account, call, body) -> ifReached(account, call, () -> reduce(account, call, body)));
    routes.forOperator(
        Endpoint.get(OPERATORS_JOBS),
        call -> accounts.identify(call.get("org")).thenCompose(this::list));
    routes.forOperator(
        resultsOf(OPERATORS_JOBS + "/{job}"),
        call -> accounts.identify(call.get("org")).thenCompose(account -> results(account, call)));
  }

  private static Endpoint resultsOf(String job) {
    return Endpoint.get(job + "/results").taking("status", "limit", "cursor");
  }

  private CompletableFuture<JobRecord> get(Claims.Api account, ApiCall call) {
    return read(account, JobCalls.GET, ref(account, call))
        .thenApply(job -> {
          if (!Reaches.covers(account.reach(), job.getReach())) {
            throw JobKeys.notFound();
          }
          return job;
        });
  }

  private CompletableFuture<?> ifReached(
      Claims.Api account, ApiCall call, Supplier<CompletableFuture<?>> action) {
    return Reaches.isWhole(account.reach())
        ? action.get()
        : get(account, call).thenCompose(_ -> action.get());
  }

  private CompletableFuture<?> create(Claims.Api account, ApiCall call, Create body) {
    NewJob wanted =
        NewJob.newBuilder()
            .setRef(ref(account))
            .setSelection(selection(account, body.select()))
            .setTerms(terms(body))
            .setScript(JobScripts.parse(body.sql()))
            .setIdempotencyKey(Databases.checkKey(account, call.request().idempotencyKey()))
            .setByTenant(account.isTenant())
            .build();
    String group = body.select().group();
    CompletableFuture<?> checked =
        group == null ? completedFuture(null) : groups.get(account, group);
    return checked.thenCompose(_ -> change(account, JobCalls.CREATE, wanted));
  }

  private CompletableFuture<?> retry(Claims.Api account, ApiCall call) {
    return change(
        account,
        account.isTenant() ? JobCalls.RETRY : JobCalls.OPERATORS_RETRY,
        ref(account, call));
  }

  private static Selection selection(Claims.Api account, Select select) {
    String prefix = nullToEmpty(select.prefix());
    if (!prefix.isEmpty()) {
      Names.check("the prefix", prefix);
    }
    Selection.Builder selection =
        Selection.newBuilder().setGroup(nullToEmpty(select.group())).setPrefix(prefix);
    Powers powers = account.powers();
    account.narrow(
        reach -> selection.setReach(reach).setPrefix(powers.reachWithin(prefix).getPrefix()));
    Optional.ofNullable(select.group()).ifPresent(powers::checkWithin);
    if (select.names() != null) {
      selection.setByName(true);
      for (String name : select.names()) {
        selection.addNames(Names.check("a database's name", nullToEmpty(name)));
      }
      selection.getNamesList().forEach(powers::checkDatabase);
    }
    return selection.build();
  }

  private static JobTerms terms(Create body) {
    JobTerms.Builder terms =
        JobTerms.newBuilder()
            .setReadOnly(requireNonNullElse(body.readOnly(), false))
            .setDryRun(requireNonNullElse(body.dryRun(), false))
            .setCanary(body.canary() == null ? 0 : body.canary().value());
    if (body.maxFailures() != null) {
      terms.setMaxFailures(body.maxFailures().value());
    }
    if (body.ifUserVersion() != null) {
      if (body.ifUserVersion().value() > Integer.MAX_VALUE) {
        throw Code.BAD_REQUEST.because("\"if_user_version\" must be at most " + Integer.MAX_VALUE);
      }
      terms.setIfUserVersion((int) body.ifUserVersion().value());
    }
    return terms.build();
  }

  private CompletableFuture<?> list(Claims.Api account) {
    return read(account, JobCalls.LIST, ref(account))
        .thenApply(all -> {
          long lost = all.getLostBeforeMillis();
          return ApiJson.object(
                  "jobs",
                  all.getJobsList().stream()
                      .filter(it -> Reaches.covers(account.reach(), it.getReach()))
                      .map(JobViews::job)
                      .toList())
              .put("lost_before", lost == 0 ? null : Views.time(lost));
        });
  }

  private CompletableFuture<?> results(Claims.Api account, ApiCall call) {
    ResultsQuery.Builder query =
        ResultsQuery.newBuilder()
            .setLimit(call.limit(MAX_PAGE))
            .setAfterName(call.parameter("cursor", ""))
            .setRef(ref(account, call));
    call.parameter("status").map(JobViews::parseState).ifPresent(query::setState);
    return budget.report(
        Tenant.of(account.account()),
        RESERVED_BYTES,
        () -> read(account, JobCalls.RESULTS, query.build()),
        MessageLite::getSerializedSize,
        JobViews::results);
  }

  private CompletableFuture<?> reduce(Claims.Api account, ApiCall call, Reduce body) {
    ReduceQuery query =
        ReduceQuery.newBuilder()
            .setRef(ref(account, call))
            .setSql(body.sql())
            .setByOperator(!account.isTenant())
            .build();
    Duration timeout = TIMEOUT.plusMillis(context.limits().requestMillis());
    return budget.report(
        Tenant.of(account.account()),
        RESERVED_BYTES,
        () ->
            Futures.unavailableIfLost(
                shards.call(account.ledgerShard(), JobCalls.REDUCE, query, timeout)),
        MessageLite::getSerializedSize,
        rows -> JobViews.addRows(ApiJson.object(), rows));
  }

  private <Q extends MessageLite> CompletableFuture<ObjectNode> change(
      Claims.Api account, Method<Q, JobRecord> method, Q request) {
    return shards.call(account.ledgerShard(), method, request, TIMEOUT).thenApply(JobViews::answer);
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> read(
      Claims.Api account, Method<Q, A> method, Q request) {
    return Futures.unavailableIfLost(shards.read(account.ledgerShard(), method, request, TIMEOUT));
  }

  private static JobRef ref(Claims.Api account) {
    return JobRef.newBuilder()
        .setAccount(account.account())
        .setLedgerShard(account.ledgerShard())
        .build();
  }

  private static JobRef ref(Claims.Api account, ApiCall call) {
    return ref(account).toBuilder().setId(JobKeys.parse(call.get("job"))).build();
  }
}
