package dev.flotilla.host.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.read.ViewSession.Outcome;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.AwakeDatabases;
import dev.flotilla.object.BriefPace;
import dev.flotilla.object.DatabaseView;
import dev.flotilla.object.PipelinePeek;
import dev.flotilla.object.TurnRunners;
import dev.flotilla.object.UsageGate;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.catalog.Route;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Answers lone reads on one loop, for a leader and for a copy alike. It belongs to that loop.
 *
 * <p>The reads that reach a database in one turn wait together until its leader has been confirmed,
 * and then run on the version of that moment or a later one. So each runs once, and sees every
 * write that was acknowledged before it came. A read that cannot be answered from memory goes to
 * the leader's object, which also gives every refusal but those for overload.
 */
final class ReadEngine implements QueryCall.Reader {
  /** What a host's engines share. */
  record Node(
      NodeContext context,
      Session.Factory sessions,
      TurnRunners workers,
      AwakeDatabases awake,
      ReadHost host,
      ReadSources sources,
      LongReads longReads) {}

  @SuppressWarnings("StaticAssignmentOfThrowable") // A failure has no stack trace.
  private static final Failure PASSED_ON =
      Code.UNAVAILABLE.because("the read must go to its leader");

  private static final int MAX_WAITING = 8_192;

  private final Node node;
  private final Loop loop;
  private final QueryScheduler scheduler;
  private final Executor toNodeLoop;
  private final Executor fromNodeLoop;
  private final ViewSession session;
  private final BriefPace pace;
  private final PipelinePeek peek = new PipelinePeek();
  private final Counter servedAsLeader;
  private final Counter servedAsCopy;
  private final Counter passedOn;

  /** The reads that have come in this turn, by their database. */
  private final Map<Route, List<QueryCall>> arrivals = new LinkedHashMap<>();

  /** By their database, the reads that wait for its leader. */
  private final Multiset<Route> unconfirmed = HashMultiset.create();

  private int waiting;

  ReadEngine(Node node, Loop loop, QueryScheduler scheduler) {
    this.node = node;
    this.loop = loop;
    this.scheduler = scheduler;
    if (loop.equals(node.context.loop())) {
      this.toNodeLoop = Runnable::run;
      this.fromNodeLoop = Runnable::run;
    } else {
      Bridge bridge = new Bridge(loop, node.context.loop());
      this.toNodeLoop = bridge::send;
      this.fromNodeLoop = bridge::sendBack;
    }
    this.session = new ViewSession(node.context, node.sessions);
    this.pace = new BriefPace(loop, node.workers);
    MeterRegistry metrics = node.context.metrics();
    this.servedAsLeader = metrics.counter("flotilla.reads.served", "by", "leader");
    this.servedAsCopy = metrics.counter("flotilla.reads.served", "by", "copy");
    this.passedOn = metrics.counter("flotilla.reads.passed.on");
  }

  /** An only voter is its own quorum, so it need only still be that after the read. */
  @Override
  public boolean tryAlone(QueryCall call) {
    DatabaseView view = node.awake.viewIfAlone(call.route.getId());
    if (view == null || !peek.isLoneRead(call)) {
      return false;
    }
    boolean answers =
        runBriefly(call, view) == Outcome.ANSWERED
            && node.awake.isAlone(call.route.getId())
            && view.isServing();
    if (answers) {
      answer(call, view, session);
    }
    session.release();
    return answers;
  }

  @Override
  public boolean trySpread(QueryCall call) {
    loop.checkOwner();
    if (!peek.isLoneRead(call)) {
      return false;
    }
    if (waiting >= MAX_WAITING) {
      boolean isLeaderLate = unconfirmed.count(call.route) >= MAX_WAITING / 2;
      if (isLeaderLate) {
        loop.execute(() -> call.fail(QueryScheduler.OVERLOADED));
      }
      return isLeaderLate;
    }
    List<QueryCall> batch = arrivals.get(call.route);
    if (batch == null) {
      if (arrivals.isEmpty()) {
        loop.execute(this::confirmArrivals);
      }
      batch = new ArrayList<>();
      arrivals.put(call.route, batch);
    }
    batch.add(call);
    waiting++;
    return true;
  }

  private void confirmArrivals() {
    List<List<QueryCall>> batches = List.copyOf(arrivals.values());
    arrivals.clear();
    for (List<QueryCall> batch : batches) {
      Route route = batch.getFirst().route;
      unconfirmed.add(route, batch.size());
      toNodeLoop.execute(() ->
          node.sources.confirm(
              route,
              batch,
              source ->
                  fromNodeLoop.execute(() -> {
                    unconfirmed.remove(route, batch.size());
                    onConfirmed(batch, source);
                  })));
    }
  }

  /** They take turns with other accounts' queries, since a batch can be long. */
  private void onConfirmed(List<QueryCall> batch, ReadSource source) {
    for (QueryCall call : batch) {
      scheduler.submit(new Confirmed(call, source), loop.nanoTime());
    }
  }

  private void run(QueryCall call, @Nullable DatabaseView view) {
    if (view == null) {
      passOn(call);
      return;
    }
    Outcome outcome = runBriefly(call, view);
    if (outcome == Outcome.ANSWERED && view.isServing()) {
      answer(call, view, session);
    } else if (outcome == Outcome.NEEDS_WORKER && view.keepsPages()) {
      runOnWorker(call, view);
    } else {
      passOn(call);
    }
    session.release();
  }

  private Outcome runBriefly(QueryCall call, DatabaseView view) {
    loop.checkOwner();
    if (!node.host.admits(call.grant, view.record())) {
      return Outcome.NEEDS_LEADER;
    }
    UsageGate gate = node.host.usageGate();
    if (gate.refusal(view.record(), view.activity(), /* inTransaction= */ false) != null) {
      return Outcome.NEEDS_LEADER;
    }
    if (!view.schema().isKnown()) {
      // Loading a schema takes long.
      return Outcome.NEEDS_WORKER;
    }
    node.workers.onBriefQuery(call.account(), call.route.getId());
    long limitNanos = MILLISECONDS.toNanos(node.context.limits().requestMillis());
    return session.run(
        view,
        call.requests,
        call.grant,
        pace.start(),
        /* brief= */ true,
        loop.nanoTime() + limitNanos);
  }

  private void runOnWorker(QueryCall call, DatabaseView view) {
    boolean lackedSchema = !view.schema().isKnown();
    toNodeLoop.execute(() ->
        Futures.on(
            node.context.loop(),
            node.longReads.run(call, view),
            answered ->
                fromNodeLoop.execute(() -> onWorkerDone(call, view, lackedSchema, answered))));
  }

  private void onWorkerDone(
      QueryCall call, DatabaseView view, boolean lackedSchema, @Nullable ViewSession answered) {
    if (answered != null) {
      answer(call, view, answered);
      answered.release();
    } else if (lackedSchema && view.schema().isKnown()) {
      waiting++;
      onConfirmed(List.of(call), () -> view);
    } else {
      passOn(call);
    }
  }

  private void answer(QueryCall call, DatabaseView view, ViewSession answered) {
    view.onUsed();
    view.activity().onRuns(answered.runs(), node.awake.insights());
    answered.reportSlow(view);
    view.activity().onAnswer(answered.rowsRead(), /* nanos= */ 0, answered.answer.size());
    node.host.usageGate().count(view.record());
    (view instanceof CopyView ? servedAsCopy : servedAsLeader).increment();
    call.succeed(answered.answer);
  }

  private void passOn(QueryCall call) {
    passedOn.increment();
    call.fail(PASSED_ON);
  }

  private final class Confirmed implements QueryScheduler.Entry {
    private final QueryCall call;
    private final ReadSource source;

    Confirmed(QueryCall call, ReadSource source) {
      this.call = call;
      this.source = source;
    }

    @Override
    public Tenant tenant() {
      return call.tenant();
    }

    @Override
    public boolean continuesStream() {
      return false;
    }

    @Override
    public boolean isSpreadRead() {
      return true;
    }

    @Override
    public void run() {
      waiting--;
      ReadEngine.this.run(call, source.latest());
    }

    @Override
    public void refuse(Failure overloaded) {
      waiting--;
      call.fail(overloaded);
    }
  }
}
