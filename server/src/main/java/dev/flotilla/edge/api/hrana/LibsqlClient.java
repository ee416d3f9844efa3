package dev.flotilla.edge.api.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.object.PipelinePeek;
import dev.flotilla.protocol.BatonMarks;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.Baton;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request of libSQL's Rust client, through which its embedded replicas write.
 *
 * <p>It closes its stream after each statement outside a transaction, so a migration would lose its
 * {@code PRAGMA foreign_keys = off} at once. All that the client keeps from one stream to the next
 * is a {@code base_url}, so that carries the setting. Where we cannot give a URL, the client is led
 * to keep its stream until the migration has ended.
 */
final class LibsqlClient {
  static final String HEADER = "x-libsql-client-version";

  private static final Pattern VERSION = Pattern.compile("libsql-remote-(?!go-).*");
  private static final String KEYS = "foreign_keys";

  /** How {@code migrate()} begins. Its one transaction follows, and then the opposite. */
  private static final String MIGRATION = "PRAGMA foreign_keys=off";

  private static final int MAX_PRAGMA_BYTES = 64;
  private static final int NAME_BYTES = 18;

  /** An earlier edge would ignore the setting in a URL. */
  private static final int KEYS_IN_URL_LEVEL = 5;

  private final NodeContext context;
  private final Optional<String> url;
  private final boolean hasKeysOff;

  private LibsqlClient(NodeContext context, Optional<String> url, boolean hasKeysOff) {
    this.context = context;
    this.url = url;
    this.hasKeysOff = hasKeysOff;
  }

  /** Null if it is another client's. The request is for a pipeline or a cursor. */
  static @Nullable LibsqlClient of(RequestHead request, Urls urls, NodeContext context) {
    if (!VERSION.matcher(request.header(HEADER)).matches()) {
      return null;
    }
    List<String> base = request.path().subList(0, request.path().size() - 2);
    return new LibsqlClient(
        context,
        urls.originOf(request).map(origin -> origin + "/" + String.join("/", base)),
        request.parameter(KEYS).filter("off"::equals).isPresent());
  }

  /** The baton with which its next stream begins. */
  String firstBaton() {
    if (!hasKeysOff) {
      return "";
    }
    byte[] name = new byte[NAME_BYTES];
    context.random().nextBytes(name);
    return BatonMarks.inAutocommit(/* hasKeysOff= */ true, /* isTied= */ false, /* isNew= */ true)
        .baton(Baton.newBuilder().setSecret(ByteString.copyFrom(name)).build());
  }

  /** What to run in place of its requests. It closes no stream after a statement with a column. */
  Buffer adapt(Buffer requests) {
    WireReader field = new WireReader().open(requests);
    return !canTakeUrl()
            && onlyDescribes(requests)
            && field.next()
            && field.enter(field).next()
            && field.enter(field).next(Stmt.SQL_FIELD_NUMBER)
            && field.until() - field.from() == MIGRATION.length()
            && field.string().equals(MIGRATION)
        ? describing("PRAGMA foreign_keys")
        : requests;
  }

  /**
   * The URL to which it must turn once these requests have run, or an empty one. Throws if they
   * would turn foreign keys off to no effect.
   */
  String urlAfter(String baton, Buffer requests) {
    WireReader steps = new WireReader().open(requests);
    if (!new PipelinePeek().closesStream(requests)
        || !steps.next()
        || !steps.enter(steps).next(StreamRequest.BATCH_FIELD_NUMBER)
        || !steps.enter(steps).next(RunBatch.BATCH_FIELD_NUMBER)) {
      return "";
    }
    Boolean isOn = null;
    int count = 0;
    for (steps.enter(steps); steps.next(); count++) {
      isOn = turnsKeysOn(new WireReader().enter(steps)).orElse(isOn);
    }
    if (isOn == null) {
      return keepsSettingIn(baton) && !isInTransaction(baton) ? urlWithKeysOff() : "";
    }
    if (isOn) {
      return hasKeysOff ? url.orElse("") : "";
    }
    // A script has its setting for itself, as with any client.
    return count == 1 ? urlWithKeysOff() : "";
  }

  static void redirect(Buffer answer, String url) {
    if (!url.isEmpty()) {
      WireWriter.string(answer, JsonEncoding.BASE_URL_FIELD, url);
    }
  }

  /** It has each statement described before it runs it. */
  static boolean onlyDescribes(Buffer requests) {
    WireReader all = new WireReader().open(requests);
    return all.next()
        && new WireReader().enter(all).next(StreamRequest.DESCRIBE_FIELD_NUMBER)
        && !all.next();
  }

  /** It stores no SQL, which is the only other context that a baton can have. */
  static boolean isInTransaction(String baton) {
    return BatonMarks.parse(baton).getContext() != 0;
  }

  /** Whether foreign keys would be on again without that baton's stream. */
  boolean keepsSettingIn(String baton) {
    return !hasKeysOff && BatonMarks.carriesKeysOff(baton);
  }

  private boolean canTakeUrl() {
    return url.isPresent() && context.level().get() >= KEYS_IN_URL_LEVEL;
  }

  private static Buffer describing(String sql) {
    StreamRequest.Builder request = StreamRequest.newBuilder();
    request.getDescribeBuilder().setSql(sql);
    return Buffer.of(PipelineRequest.newBuilder().addRequests(request).build());
  }

  private String urlWithKeysOff() {
    if (canTakeUrl()) {
      return url.orElseThrow() + "?" + KEYS + "=off";
    }
    throw Code.BAD_REQUEST.because(
        "this client cannot keep foreign_keys off %s; use migrate(), or a client with no local file"
            .formatted(
                url.isPresent()
                    ? "until the fleet's upgrade is finalized"
                    : "unless it uses an https public_url, or the edge's own address"));
  }

  private static Optional<Boolean> turnsKeysOn(WireReader step) {
    if (!step.next(Step.STMT_FIELD_NUMBER)
        || !step.enter(step).next(Stmt.SQL_FIELD_NUMBER)
        || step.until() - step.from() > MAX_PRAGMA_BYTES) {
      return Optional.empty();
    }
    return ForeignKeysPragma.turnsOn(step.string());
  }
}
