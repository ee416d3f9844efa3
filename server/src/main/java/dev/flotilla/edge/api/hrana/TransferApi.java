package dev.flotilla.edge.api.hrana;

import static dev.flotilla.sql.connection.Backing.PAGE_BYTES;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.Bridged;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.CheckedPieces;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.transfer.QuotedLineEnds;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transfer.Upload;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.wire.copy.Snapshot;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds the URLs that move a whole database in or out, which need a disk and threads, to the rest.
 */
public final class TransferApi implements Service {
  /** The length of an exported file, which stays when a proxy compresses the body. */
  private static final String FILE_BYTES = "Flotilla-File-Bytes";

  /** A dump spells blobs in hexadecimal, so it may be larger than its database. */
  private static final int DUMP_GROWTH = 3;

  /** The segments of {@code /db/{org}/{name}}. With fewer, "dump" could be a database's name. */
  private static final int BASE_SEGMENTS = 3;

  // These are below a database's URL.
  private static final Endpoint UPLOAD =
      Endpoint.post("/v1/upload").taking(QuotedLineEnds.PARAMETER);
  private static final Endpoint EXPORT = Endpoint.get("/export");
  private static final Endpoint DUMP = Endpoint.get("/dump");

  private final Service rest;
  private final Queries queries;
  private final Loop clock;
  private final Bridge bridge;
  private final Urls urls;
  private final Transfers transfers;
  private final long maxUploadBytes;

  public TransferApi(Service rest, Edge edge, ClientLoop clientLoop, Transfers transfers) {
    this.bridge = clientLoop.bridge();
    this.rest = rest;
    this.clock = edge.context().loop();
    this.queries = edge.queries();
    this.urls = new Urls(edge.settings());
    this.transfers = transfers;
    this.maxUploadBytes = DUMP_GROWTH * edge.context().limits().databaseBytes();
  }

  @Override
  public Handler accept(RequestHead request) {
    String last = request.path().isEmpty() ? "" : request.path().getLast();
    Optional<Handler> handler =
        switch (last) {
          case "upload" -> route(request, UPLOAD, access -> upload(access, request));
          case "export" -> route(request, EXPORT, this::exportFile);
          case "dump" -> route(request, DUMP, this::exportDump);
          default -> Optional.empty();
        };
    return handler.orElseGet(() -> rest.accept(request));
  }

  @Override
  public @Nullable Shortcut shortcut(Head head, Shortcut.Responder responder) {
    return rest.shortcut(head, responder);
  }

  @Override
  public @Nullable Refuser refuser(RequestHead request) {
    return rest.refuser(request);
  }

  @Override
  public Budget budget() {
    return rest.budget();
  }

  private Optional<Handler> route(
      RequestHead request, Endpoint endpoint, Function<Access, Handler> serve) {
    List<String> suffix = endpoint.pattern();
    List<String> path = request.path();
    int base = path.size() - suffix.size();
    if ((base != 0 && base != BASE_SEGMENTS) || !path.subList(base, path.size()).equals(suffix)) {
      return Optional.empty();
    }
    return urls.parse(request, path.subList(0, base))
        .map(address -> {
          if (!request.method().equals(endpoint.method())) {
            return Routes.wrongMethod(request, endpoint.method());
          }
          Access access = queries.authorize(request.bearerToken(), address);
          if (access.grant().hasTableRules()) {
            throw Code.FORBIDDEN.because("a token for tables cannot dump, export or upload");
          }
          endpoint.check(request);
          request.admit(access.tenant());
          return Bridged.handler(bridge, serve.apply(access));
        });
  }

  private CompletableFuture<Snapshot> snapshot(Access access, boolean runsSql) {
    return queries.onObject(access, route -> transfers.snapshot(route, access.grant(), runsSql));
  }

  /** Keeps to the database of the snapshot, even if its name passes to another. */
  private Whereabouts whereabouts(Access access, Snapshot snapshot) {
    return queries.whereabouts(access.pinnedTo(snapshot.getRoute()));
  }

  private Handler upload(Access access, RequestHead request) {
    QuotedLineEnds reading =
        request
            .parameter(QuotedLineEnds.PARAMETER)
            .map(QuotedLineEnds::parse)
            .orElse(QuotedLineEnds.REFUSE);
    return new Handler(maxUploadBytes, new UploadSink(access, reading));
  }

  private Handler exportFile(Access access) {
    return export(
        access,
        /* runsSql= */ false,
        snapshot -> {
          long bytes = (long) Math.max(1, snapshot.getRevision().getPageCount()) * PAGE_BYTES;
          Response response =
              stream(
                  "application/vnd.sqlite3",
                  checker(access, snapshot)
                      .apply(transfers.file(snapshot, whereabouts(access, snapshot))));
          return completedFuture(
              response
                  .with(HttpHeaderNames.CONTENT_LENGTH, Long.toString(bytes))
                  .with(FILE_BYTES, Long.toString(bytes)));
        });
  }

  private Handler exportDump(Access access) {
    return export(
        access,
        /* runsSql= */ true,
        snapshot ->
            transfers
                .dump(snapshot, access.name().name(), access.grant(), whereabouts(access, snapshot))
                .thenApply(checker(access, snapshot))
                .thenApply(dump -> stream("text/plain; charset=utf-8", dump)));
  }

  private Handler export(
      Access access, boolean runsSql, Function<Snapshot, CompletableFuture<Response>> respond) {
    return new Handler(
        Budget.SMALL_BYTES,
        () ->
            snapshot(access, runsSql)
                .thenCompose(snapshot ->
                    respond
                        .apply(snapshot)
                        .thenApply(response ->
                            response.with(QueryBodies.DATABASE_ID, snapshot.getRoute().getId()))));
  }

  /** Call it when the snapshot has just been granted. */
  private UnaryOperator<Pieces> checker(Access access, Snapshot snapshot) {
    long nowNanos = clock.nanoTime();
    Access pinned = access.pinnedTo(snapshot.getRoute());
    return download -> new CheckedPieces(clock, download, nowNanos, () -> queries.recheck(pinned));
  }

  private static Response stream(String contentType, Pieces download) {
    return Response.streamed(contentType, new byte[0], download);
  }

  /** The upload starts with the body's first piece, so a client that sends none holds nothing. */
  private final class UploadSink implements Sink {
    private final Access access;
    private final QuotedLineEnds reading;
    private @Nullable CompletableFuture<Upload> started;

    UploadSink(Access access, QuotedLineEnds reading) {
      this.access = access;
      this.reading = reading;
    }

    private CompletableFuture<Upload> upload() {
      if (started == null) {
        started =
            snapshot(access, /* runsSql= */ true)
                .thenApply(target ->
                    transfers.upload(
                        target, access.name().name(), access.grant(), whereabouts(access, target)));
      }
      return started;
    }

    @Override
    public CompletableFuture<?> write(ByteString piece) {
      return upload().thenCompose(upload -> upload.write(piece));
    }

    @Override
    public CompletableFuture<Response> end() {
      return upload()
          .thenCompose(upload -> upload.finish(reading))
          .thenApply(id -> Response.empty(200).with(QueryBodies.DATABASE_ID, id));
    }

    @Override
    public void abort() {
      if (started != null) {
        started.thenAccept(Upload::abort);
      }
    }
  }
}
