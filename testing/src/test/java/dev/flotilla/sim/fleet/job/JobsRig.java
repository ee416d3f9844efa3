package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Shards;
import dev.flotilla.hrana.Typed;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobScripts;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.job.TargetState;
import dev.flotilla.wire.shard.Grant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** An account for tests of jobs, by default on five hosts. Each database has a table of one row. */
public abstract class JobsRig {
  public static final int DATABASES = 40;
  public static final String INCREMENT = "UPDATE t SET n = n + 1";
  public static final JobTerms PLAIN = JobTerms.getDefaultInstance();
  public static final JobTerms READ_ONLY = JobTerms.newBuilder().setReadOnly(true).build();

  public Fleet fleet;
  public World world;
  public Machine client;
  public Claims.Api account;
  public final List<Database> databases = new ArrayList<>();

  public void boot(long seed) {
    boot(new Globe(1, 5, 1), seed);
  }

  public void boot(Globe globe, long seed) {
    fleet = globe.boot(seed);
    world = fleet.world();
    client = fleet.edges().getLast();
    OptionalLong none = OptionalLong.empty();
    Account made = world.await(edge().management().accounts().create("org", none, none, now()));
    account = new Claims.Api(made.getId(), "org", made.getLedgerShard());
    for (int i = 0; i < DATABASES; i++) {
      Edge near = fleet.edge(fleet.edges().get(i % fleet.edges().size()));
      databases.add(world.await(NewDatabases.create(near, account, NewDatabases.empty(name(i)))));
    }
    JobRecord setup = run("CREATE TABLE t (n); INSERT INTO t VALUES (0)", PLAIN);
    assertCounts(setup, JobStatus.FINISHED, DATABASES, 0, 0);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  static void assertCounts(JobRecord job, JobStatus status, long done, long failed, long skipped) {
    assertThat(List.of(job.getStatus(), job.getDone(), job.getFailed(), job.getSkipped()))
        .isEqualTo(List.of(status, done, failed, skipped));
  }

  /** Increments every counter but those of some databases, which lose their table first. */
  JobRecord failOn(int... indexes) {
    IntStream.of(indexes).forEach(index -> sql(index, "DROP TABLE t"));
    JobRecord job = run(INCREMENT, PLAIN);
    assertCounts(job, JobStatus.FINISHED, DATABASES - indexes.length, indexes.length, 0);
    return job;
  }

  public CompletableFuture<?> restore(int index, String source, Optional<Instant> at) {
    NewDatabase.Source from = new NewDatabase.Source(source, at);
    return edge()
        .management()
        .restores()
        .restore(account, name(index), from, now(), () -> completedFuture(true));
  }

  /** Lets time pass, and gives a moment that is far from any commit. */
  Instant pause() {
    world.runFor(ofSeconds(3));
    Instant middle = Instant.ofEpochMilli(client.context().loop().wallMillis());
    world.runFor(ofSeconds(3));
    return middle;
  }

  public JobRecord run(String sql, JobTerms terms) {
    return await(create(sql, terms));
  }

  JobRecord create(String sql, JobTerms terms) {
    NewJob.Builder job = NewJob.newBuilder().setTerms(terms).setScript(JobScripts.parse(sql));
    job.getRefBuilder().setAccount(account.account()).setLedgerShard(account.ledgerShard());
    return call(JobCalls.CREATE, job.build());
  }

  public NewJob keyed(String key) {
    NewJob.Builder job = NewJob.newBuilder().setScript(JobScripts.parse(INCREMENT));
    job.getRefBuilder().setAccount(account.account()).setLedgerShard(account.ledgerShard());
    return job.setIdempotencyKey(key).setByTenant(true).build();
  }

  public List<Machine> membersOf(int number) {
    Placement placement = world.await(edge().shards().directory().placement(number));
    return placement.getMembersList().stream().map(world::machine).toList();
  }

  public JobRecord await(JobRecord job) {
    for (int polls = 0; polls < 1_000; polls++) {
      Optional<JobRecord> ended =
          tryCall(JobCalls.GET, job.getRef())
              .filter(it -> it.getStatus() != JobStatus.RUNNING && it.getStarted() == 0);
      if (ended.isPresent()) {
        return ended.get();
      }
      world.runFor(ofMillis(50));
    }
    throw new AssertionError("it has not ended: " + call(JobCalls.GET, job.getRef()));
  }

  List<JobTarget> results(JobRecord job, TargetState state) {
    ResultsQuery query =
        ResultsQuery.newBuilder()
            .setRef(job.getRef())
            .setState(state)
            .setLimit(databases.size())
            .build();
    return call(JobCalls.RESULTS, query).getTargetsList();
  }

  TargetState stateAfter(RunJob.Builder chunk) {
    return world
        .await(edge().shards().call(chunk.getShard(), JobCalls.RUN, chunk.build(), Fleet.PATIENCE))
        .getTargets(0)
        .getState();
  }

  public <Q extends MessageLite, A extends MessageLite> A call(Method<Q, A> method, Q request) {
    return world.await(send(method, request));
  }

  <Q extends MessageLite, A extends MessageLite> Optional<A> tryCall(
      Method<Q, A> method, Q request) {
    return world.await(send(method, request).handle((answer, _) -> Optional.ofNullable(answer)));
  }

  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> send(
      Method<Q, A> method, Q request) {
    return edge().shards().call(account.ledgerShard(), method, request, Fleet.PATIENCE);
  }

  public Machine coordinator() {
    return world.machine(edge().shards().lastLeader(account.ledgerShard()));
  }

  CompletableFuture<Database> move(Database database) {
    List<Integer> others =
        edge().shards().directory().known().stream()
            .map(Placement::getShard)
            .filter(it -> !Shards.isLedger(it) && it != database.getRoute().getShard())
            .toList();
    return edge().management().databases().move(account, database.getName(), any(others), now());
  }

  public List<Long> counters() {
    return IntStream.range(0, DATABASES).mapToObj(i -> number(sql(i, "SELECT n FROM t"))).toList();
  }

  StmtResult sql(int index, String text) {
    return sql(index, text, Sql.CLOSE);
  }

  StmtResult sql(int index, String text, StreamRequest next) {
    Grant grant = Grant.newBuilder().setAccount(account.account()).build();
    Access access =
        new Access(
            new DatabaseName(account.account(), name(index)),
            grant,
            databases.get(index).getRoute(),
            0);
    Stmt statement = Stmt.newBuilder().setSql(text).setWantRows(true).build();
    Buffer requests = Typed.encode(List.of(Sql.chain(List.of(statement)), next));
    Buffer answer =
        world.await(edge().queries().run(access, "", requests, Queries.THE_EDGE)).answer();
    return Typed.answer(answer)
        .getResults(0)
        .getOk()
        .getBatch()
        .getResult()
        .getStepResultsOrThrow(0);
  }

  static long number(StmtResult result) {
    return result.getRows(0).getValues(0).getInteger();
  }

  public static String name(int index) {
    return "app-" + index;
  }

  <T> T any(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  public Edge edge() {
    return fleet.edge(client);
  }

  public Deadline now() {
    return new Deadline(client.context().loop());
  }
}
