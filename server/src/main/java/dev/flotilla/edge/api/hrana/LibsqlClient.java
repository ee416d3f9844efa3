package dev.flotilla.edge.api.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.Baton;
import dev.flotilla.wire.shard.Grant;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request of libSQL's Rust client, through which its embedded replicas write.
 *
 * <p>It closes its stream after each statement outside a transaction, so a migration would lose its
 * {@code PRAGMA foreign_keys = off} at once. All that the client keeps from one stream to the next
 * is a {@code base_url}, so that carries the setting. Where we cannot give a URL, it is refused as
 * any other client is.
 *
 * <p>The URL follows the stream's baton, since a statement's text does not tell if it took effect.
 *
 * <p>The client also closes its stream within a transaction, if it has missed the {@code BEGIN} or
 * prepared the statement before that. The URL then carries the baton to its next request.
 */
final class LibsqlClient {
  static final String HEADER = "x-libsql-client-version";

  private static final String FAMILY = "libsql-remote-";
  private static final Pattern VERSION = Pattern.compile(FAMILY + "(?!go-).*");

  /** All that it sends, as it sends them. A proxy that writes the head anew shows by any change. */
  private static final List<String> FIELDS =
      List.of(
          "authorization",
          HEADER,
          "x-namespace",
          "x-turso-encryption-key",
          "host",
          "content-length");

  private static final String KEYS = "foreign_keys";
  private static final String BATON = "baton";

  /** An earlier edge would pass over a baton in the URL, and run its request in autocommit. */
  private static final int BATON_LEVEL = 7;

  private static final int NAME_BYTES = 18;

  private static final SqlError NEEDS_BEGIN =
      rolledBack("keeps none that a SAVEPOINT begins; execute a BEGIN first");

  private static final SqlError CANNOT_KEEP =
      rolledBack(
          "closed its stream within it. Send ROLLBACK to go on. Begin transactions with exec(), and"
              + " prepare their statements after that, or have the operator set a public_url and"
              + " finalize the fleet's upgrade");

  private final NodeContext context;
  private final Optional<String> url;

  /** Its token then carries the setting, and no URL could take that away. */
  private final boolean hasKeysOffByToken;

  private final boolean hasKeysOff;
  private final String batonInUrl;
  private @Nullable ClosingBatch closing;
  private boolean wasInTransaction;

  private LibsqlClient(RequestHead request, Grant grant, Urls urls, NodeContext context) {
    List<String> base = request.path().subList(0, request.path().size() - 2);
    this.context = context;
    this.url =
        urls.originOf(request, request.hasOnlyFields(FIELDS))
            .map(origin -> origin + "/" + String.join("/", base));
    this.hasKeysOffByToken = grant.getForeignKeysOff();
    this.hasKeysOff =
        hasKeysOffByToken || request.parameter(KEYS).filter("off"::equals).isPresent();
    this.batonInUrl = request.parameter(BATON).orElse("");
  }

  /** Null if it is another client's. The request is for a pipeline or a cursor. */
  static @Nullable LibsqlClient of(
      RequestHead request, Grant grant, Urls urls, NodeContext context) {
    return VERSION.matcher(request.header(HEADER)).matches()
        ? new LibsqlClient(request, grant, urls, context)
        : null;
  }

  /** This client and libSQL's Go client take JSON's {@code 1e999} for an error. */
  static boolean readsInfinity(RequestHead request) {
    return !request.header(HEADER).startsWith(FAMILY);
  }

  /** Whether the edge carries its {@code foreign_keys} from one stream to the next. */
  boolean carriesSetting() {
    return url.isPresent() && !hasKeysOffByToken;
  }

  /** The baton of its stream, given that in its request's body. */
  String batonBeside(String sent) {
    return sent.isEmpty() ? batonInUrl : sent;
  }

  /** The baton with which its next stream begins. */
  String firstBaton() {
    if (!hasKeysOff) {
      return "";
    }
    byte[] name = new byte[NAME_BYTES];
    context.random().nextBytes(name);
    return BatonFlags.inAutocommit(/* hasKeysOff= */ true, /* isTied= */ false, /* isNew= */ true)
        .baton(Baton.newBuilder().setSecret(ByteString.copyFrom(name)).build());
  }

  /** What to run in place of its requests. Throws if it would lose its setting with them. */
  Buffer adapt(String baton, Buffer requests) {
    ClosingBatch batch = ClosingBatch.of(requests);
    closing = batch;
    if (batch == null) {
      return requests;
    }
    Boolean turnsOn = batch.turnsKeysOn();
    wasInTransaction = isInTransaction(baton);
    if (carriesSetting()) {
      boolean keepsUrl = baton.isEmpty() || (tellsSetting(baton) && !changesSetting(baton));
      return turnsOn == null && keepsUrl && !wasInTransaction ? requests : batch.withoutClose();
    }
    // Its host judges a script with other work, such as a dump.
    if (turnsOn == null
        ? keepsSettingIn(baton) && !wasInTransaction
        : !turnsOn && !hasKeysOff && batch.hasOnlyPragmas()) {
      throw cannotKeepSetting();
    }
    return wasInTransaction ? batch.withoutClose() : requests;
  }

  /**
   * The client's answer, from that to the adapted requests. {@code closer} closes a baton's stream.
   */
  Buffer finish(Buffer answer, Consumer<String> closer) {
    String baton = EncodedResult.batonIn(answer);
    if (closing == null) {
      return redirect(answer, baton);
    }
    if (wasInTransaction && (isInTransaction(baton) || awaitsRollback(answer, baton))) {
      return keepingTransaction(answer, baton, closer);
    }
    boolean loses = ClosingBatch.losesTransaction(answer);
    if (baton.isEmpty() && !loses) {
      return redirect(answer, baton);
    }
    if (!baton.isEmpty()) {
      closer.accept(baton);
    }
    return redirect(ClosingBatch.closedWith(answer, loses ? NEEDS_BEGIN : null, ""), baton);
  }

  /**
   * Its {@code transaction()} sends a ROLLBACK after a failed COMMIT, and throws that one's error.
   */
  private static boolean awaitsRollback(Buffer answer, String baton) {
    Baton parsed = BatonFlags.parse(baton);
    return (parsed.getState().getHasFailedCommit() || parsed.getBequest().getHasFailedCommit())
        && ClosingBatch.errorIn(answer) != null;
  }

  /** The client keeps its baton if its close fails, and otherwise only its URL. */
  private Buffer keepingTransaction(Buffer answer, String baton, Consumer<String> closer) {
    SqlError error = ClosingBatch.errorIn(answer);
    if (error != null) {
      return redirect(ClosingBatch.closedWith(answer, error, baton), baton);
    }
    if (url.isPresent() && context.level().get() >= BATON_LEVEL) {
      return redirect(ClosingBatch.closedWith(answer, null, ""), baton, /* keepsBaton= */ true);
    }
    closer.accept(baton);
    return redirect(ClosingBatch.closedWith(answer, CANNOT_KEEP, BatonFlags.lost(baton)), baton);
  }

  /** Adds to an answer the URL that keeps a baton's setting, if that is another. */
  Buffer redirect(Buffer answer, String baton) {
    return redirect(answer, baton, /* keepsBaton= */ false);
  }

  private Buffer redirect(Buffer answer, String baton, boolean keepsBaton) {
    boolean changes = changesSetting(baton);
    if (url.isPresent() && (changes || keepsBaton || !batonInUrl.isEmpty())) {
      QueryStringEncoder next = new QueryStringEncoder(url.get());
      if (!hasKeysOffByToken && hasKeysOff != changes) {
        next.addParam(KEYS, "off");
      }
      if (keepsBaton) {
        next.addParam(BATON, baton);
      }
      WireWriter.string(answer, JsonEncoding.BASE_URL_FIELD, next.toString());
    }
    return answer;
  }

  private boolean changesSetting(String baton) {
    return carriesSetting() && tellsSetting(baton) && hasKeysOffIn(baton) != hasKeysOff;
  }

  /** The baton of a transaction or a tied stream does not, after a cursor or a description. */
  private static boolean tellsSetting(String baton) {
    Baton parsed = BatonFlags.parse(baton);
    return parsed.hasState() || (BatonFlags.in(baton).isTracked() && !parsed.getSecret().isEmpty());
  }

  /** A tied stream has it only in its bequest. */
  private static boolean hasKeysOffIn(String baton) {
    return BatonFlags.carriesKeysOff(baton)
        || BatonFlags.parse(baton).getBequest().getForeignKeysOff();
  }

  /** This client has each statement described before it runs it. */
  static boolean onlyDescribes(Buffer requests) {
    WireReader all = new WireReader().open(requests);
    return all.next()
        && new WireReader().enter(all).next(StreamRequest.DESCRIBE_FIELD_NUMBER)
        && !all.next();
  }

  /** This client stores no SQL, which is the only other context that a baton can have. */
  static boolean isInTransaction(String baton) {
    return BatonFlags.parse(baton).getContext() != 0;
  }

  /** Whether a new stream would have the setting of that baton's. */
  boolean canDoWithout(String baton) {
    return !keepsSettingIn(baton) && !changesSetting(baton);
  }

  /** Whether foreign keys would be on again without that baton's stream. */
  private boolean keepsSettingIn(String baton) {
    return !hasKeysOff && hasKeysOffIn(baton);
  }

  private static SqlError rolledBack(String whatClientDoes) {
    return SqlError.newBuilder()
        .setCode(Code.BAD_REQUEST.name())
        .setMessage("the transaction was rolled back, since this client " + whatClientDoes)
        .build();
  }

  private static Failure cannotKeepSetting() {
    return Code.BAD_REQUEST.because(
        "this client cannot keep foreign_keys off unless it uses the edge's own address, or a"
            + " public_url that has https or a port. Instead, "
            + ForeignKeysPragma.REMEDY);
  }
}
