package dev.flotilla.edge.api.live;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.api.live.DatabaseRoutes.Asked;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.http.Bridged;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service.Handler;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.sync.FirstFile;
import dev.flotilla.edge.sync.PulledPages;
import dev.flotilla.edge.sync.PulledRevision;
import dev.flotilla.edge.sync.Syncs;
import dev.flotilla.edge.sync.WalFrames;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.PullUpdates;
import dev.flotilla.wire.sync.WalPlace;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What libSQL's embedded replicas and Turso's sync engine ask for. Their writes are plain queries.
 */
final class SyncApi {
  private static final String FRAMES = "/sync/{generation}/{from}/{until}";
  private static final String PROTOBUF = "application/protobuf";
  private static final String BYTES = "application/octet-stream";
  private static final Duration MAX_LONG_POLL = Duration.ofSeconds(30);

  /** Clients count generations and frames in 32 bits, and each must have room to grow. */
  private static final int MAX_NUMBER = 2_100_000_000;

  private static final int MAX_FIRST_GENERATION = 2_000_000_000;

  private final NodeContext context;
  private final Syncs syncs;
  private final ClientLoop clientLoop;

  SyncApi(NodeContext context, Syncs syncs, ClientLoop clientLoop) {
    this.context = context;
    this.syncs = syncs;
    this.clientLoop = clientLoop;
  }

  void addTo(DatabaseRoutes routes) {
    routes.add(Endpoint.get("/info"), asked -> onNodeLoop(asked, _ -> info(asked)));
    routes.add(
        Endpoint.get("/export/{generation}"), asked -> onNodeLoop(asked, _ -> export(asked)));
    routes.add(Endpoint.get(FRAMES), asked -> onNodeLoop(asked, _ -> frames(asked)));
    routes.add(
        Endpoint.post("/pull-updates").with(Endpoint.Trait.HARMLESS),
        asked -> onNodeLoop(asked, body -> pull(asked.access(), parsePull(body))));
    routes.add(
        Endpoint.post(FRAMES),
        _ -> {
          throw Code.FORBIDDEN.because(
              "a replica cannot push pages: leave out libSQL's \"offline\" option, or use"
                  + " @tursodatabase/sync, which pushes SQL");
        });
  }

  private Handler onNodeLoop(
      Asked asked, Function<ByteString, CompletableFuture<Response>> respond) {
    if (asked.access().grant().hasTableRules()) {
      throw Code.FORBIDDEN.because(
          "a token for tables cannot sync, since a replica has every table");
    }
    return Handler.whole(
        clientLoop.budget(),
        Budget.SMALL_BYTES,
        null,
        body -> Bridged.response(clientLoop.bridge(), () -> respond.apply(body)));
  }

  private CompletableFuture<Response> info(Asked asked) {
    return syncs
        .plan(asked.access(), PlanSync.newBuilder())
        .handle((_, thrown) ->
            thrown == null
                ? newGeneration()
                : generationDespite(asked.request(), Failure.of(thrown)));
  }

  /**
   * A client that is refused a generation turns to gRPC for good, so a refusal that may pass is
   * left to its next call. For libSQL, which sends neither of the usual headers, so is a 403 or a
   * 404 that rests on the database, and not on the token alone.
   */
  private Response generationDespite(RequestHead request, Failure refusal) {
    boolean isLibsql = request.header("user-agent").isEmpty() && request.header("accept").isEmpty();
    if (refusal.code().httpStatus() < Code.OVERLOADED.httpStatus()
        && (!isLibsql || refusal.code() == Code.UNAUTHORIZED)) {
      throw refusal;
    }
    return newGeneration();
  }

  /** Each replica gets one of its own, by which it is known from then on. */
  private Response newGeneration() {
    return Response.json(
        Map.of("current_generation", context.random().nextInt(1, MAX_FIRST_GENERATION)));
  }

  private CompletableFuture<Response> export(Asked asked) {
    return syncs
        .plan(asked.access(), PlanSync.newBuilder().setNewGeneration(number(asked, "generation")))
        .thenApply(plan ->
            Response.streamed(
                "application/vnd.sqlite3",
                new byte[0],
                new FirstFile(plan, syncs.pages(asked.access(), plan))));
  }

  /**
   * The answer sends a transaction whole, even past {@code until}, so no replica is ever left
   * within one.
   */
  private CompletableFuture<Response> frames(Asked asked) {
    int generation = number(asked, "generation");
    int from = number(asked, "from");
    if (number(asked, "until") <= from) {
      throw Code.BAD_REQUEST.because("the range of frames is empty");
    }
    WalPlace.Builder place = WalPlace.newBuilder().setGeneration(generation).setFrames(from - 1);
    return syncs
        .plan(asked.access(), PlanSync.newBuilder().setPlace(place))
        .thenApply(plan -> {
          if (plan.hasSnapshot()) {
            return Response.streamed(BYTES, new byte[0], syncs.frames(asked.access(), plan));
          }
          return plan.getTrailingFrames() > 0
              ? Response.ok(BYTES, WalFrames.nudge())
              : noMoreFrames(generation + (plan.getGenerationHasEnded() ? 1 : 0));
        })
        .exceptionallyCompose(thrown -> failedFuture(toRetry(Failure.of(thrown))));
  }

  /** libSQL tries again only after a 5xx, and else fails the statement that its sync follows. */
  private static Failure toRetry(Failure refusal) {
    return refusal.code() == Code.OVERLOADED
        ? Code.UNAVAILABLE.because(refusal.getMessage())
        : refusal;
  }

  /** libSQL ends each sync on this. It goes on to the generation if that is a later one. */
  private static Response noMoreFrames(int generation) {
    return Response.json(Map.of("generation", generation)).withStatus(400);
  }

  private CompletableFuture<Response> pull(Access access, PullUpdates request) {
    Duration asked = Duration.ofMillis(Integer.toUnsignedLong(request.getLongPollMillis()));
    return syncs
        .planPull(
            access,
            PulledRevision.parse(request.getClientRevision()),
            Comparators.min(asked, MAX_LONG_POLL))
        .thenApply(plan ->
            plan.hasSnapshot()
                ? Response.streamed(
                    PROTOBUF,
                    PulledPages.header(plan),
                    new PulledPages(plan, syncs.pages(access, plan)))
                : Response.ok(PROTOBUF, PulledPages.header(plan)));
  }

  private static PullUpdates parsePull(ByteString body) {
    PullUpdates request;
    try {
      request = PullUpdates.parseFrom(body);
    } catch (InvalidProtocolBufferException _) {
      throw Code.BAD_REQUEST.because("the body is not a protobuf message");
    }
    if (request.getEncoding() != 0 || request.getStreamKind() != 0) {
      throw Code.BAD_REQUEST.because(
          "only raw pages can be pulled, and no compressed or logical stream");
    }
    if (!request.getServerRevision().isEmpty()
        || !request.getPagesSelector().isEmpty()
        || !request.getClientPages().isEmpty()
        || !request.getQuerySelector().isEmpty()) {
      throw Code.BAD_REQUEST.because(
          "a part of a database cannot be pulled: leave out partialSyncExperimental and"
              + " pullBytesThreshold");
    }
    return request;
  }

  private static int number(Asked asked, String placeholder) {
    Integer number = Ints.tryParse(requireNonNull(asked.placeholders().get(placeholder)));
    if (number == null || number < 1 || number > MAX_NUMBER) {
      throw Code.BAD_REQUEST.because("generations and frames are numbered from 1 to " + MAX_NUMBER);
    }
    return number;
  }
}
