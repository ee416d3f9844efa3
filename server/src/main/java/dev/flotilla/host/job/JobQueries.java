package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.query.QueryGates;
import dev.flotilla.protocol.JobVisit;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.shard.EdgeInquiries.Verdict;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Grant;
import java.util.concurrent.CompletableFuture;

/**
 * Hands jobs' pipelines to this host's own databases. To the host it is one more edge, whose
 * clients never hang up. Use it on the loop only.
 */
final class JobQueries implements EdgeInquiries.Edge {
  private final NodeContext context;
  private final QueryGates gates;
  private final long edge;
  private long sent;

  JobQueries(NodeContext context, QueryGates gates) {
    this.context = context;
    this.gates = gates;
    this.edge = context.random().nextLong();
  }

  /** How many queries the host has had from real edges. */
  long ofClients() {
    return gates.arrivals() - sent;
  }

  /** Gives the encoded answer. */
  CompletableFuture<Buffer> send(RunJob job, Route route, Buffer requests, JobVisit visit) {
    CompletableFuture<Buffer> result = new CompletableFuture<>();
    QueryCall call =
        new QueryCall() {
          @Override
          public void succeed(Buffer answer) {
            result.complete(answer.take());
          }

          @Override
          public void fail(Failure failure) {
            result.completeExceptionally(failure);
          }
        };
    call.route = route;
    call.era = job.getEra();
    call.grant =
        Grant.newBuilder()
            .setAccount(job.getRef().getAccount())
            .setReadOnly(job.getTerms().getReadOnly())
            .build();
    call.requests = requests;
    call.job = visit;
    call.edge = edge;
    call.edgeNode = context.name();
    call.attempt = ++sent;
    gates.handle(call);
    return result;
  }

  @Override
  public boolean hasMade(Attempt attempt) {
    return attempt.getEdge() == edge;
  }

  @Override
  public Verdict judge(Attempt attempt) {
    return Verdict.AWAITED;
  }

  @Override
  public CompletableFuture<Boolean> checkClient(Attempt attempt) {
    return completedFuture(true);
  }

  @Override
  public void onHeavy(Attempt attempt) {}
}
