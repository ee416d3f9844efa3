package dev.flotilla.edge.query;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.protocol.TableScope;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import java.util.List;

/** What hosts store a keyed request's receipt under. A key with other statements names another. */
public final class Fingerprints {
  /** Starts a key that is already a fingerprint. No header holds a NUL, and no scope starts so. */
  private static final String WHOLE = "\0";

  private Fingerprints() {}

  /**
   * The key of a request that is known by these parts, whatever statements the edge has made of it.
   */
  public static String regardlessOfSql(String key, List<ByteString> parts) {
    Hasher hasher = start(WHOLE + key);
    parts.forEach(part -> hasher.putInt(part.size()).putBytes(part.asReadOnlyByteBuffer()));
    return WHOLE + hasher.hash();
  }

  /** A stored answer has rows, so a token for tables shares keys only with those of its rules. */
  static String scoped(String key, Grant grant) {
    // No header holds a NUL, so no other client's key reads the same.
    return grant.hasTableRules() && !key.startsWith(WHOLE)
        ? TableScope.of(grant) + "\0" + key
        : key;
  }

  /**
   * The fingerprint leaves out the order of named arguments, {@code want_rows}, and a {@code
   * close}.
   */
  static String of(String key, Buffer requests) {
    if (key.startsWith(WHOLE)) {
      return key.substring(WHOLE.length());
    }
    Hasher hasher = start(key).putInt(0);
    WireReader request = new WireReader();
    for (WireReader all = new WireReader().open(requests); all.next(); ) {
      switch (request.enter(all).next() ? request.field() : 0) {
        case StreamRequest.CLOSE_FIELD_NUMBER -> {}
        case StreamRequest.EXECUTE_FIELD_NUMBER -> {
          hasher.putInt(request.field());
          if (request.enter(request).next(Execute.STMT_FIELD_NUMBER)) {
            putStatement(hasher, request.enter(request));
          }
        }
        case StreamRequest.BATCH_FIELD_NUMBER -> {
          hasher.putInt(request.field());
          if (request.enter(request).next(RunBatch.BATCH_FIELD_NUMBER)) {
            putSteps(hasher, request.enter(request));
          }
        }
        default -> putField(hasher.putInt(-1), all);
      }
    }
    return hasher.hash().toString();
  }

  /** Stores of formats 1 and 2 have their receipts under this. */
  static String asSpelled(String key, Buffer requests) {
    Hasher hasher = start(key);
    for (WireReader request = new WireReader().open(requests); request.next(); ) {
      hasher.putBytes(request.array(), request.from(), request.until() - request.from());
    }
    return hasher.hash().toString();
  }

  private static void putSteps(Hasher hasher, WireReader steps) {
    WireReader step = new WireReader();
    WireReader statement = new WireReader();
    while (steps.next()) {
      for (step.enter(steps); step.next(); ) {
        if (step.field() == Step.STMT_FIELD_NUMBER) {
          putStatement(hasher.putInt(step.field()), statement.enter(step));
        } else {
          putField(hasher, step);
        }
      }
      hasher.putInt(0);
    }
    hasher.putInt(-1);
  }

  /** The named arguments' hashes are added up, so that their order makes no difference. */
  private static void putStatement(Hasher hasher, WireReader statement) {
    long named = 0;
    while (statement.next()) {
      switch (statement.field()) {
        case Stmt.WANT_ROWS_FIELD_NUMBER -> {}
        case Stmt.SQL_ID_FIELD_NUMBER ->
            hasher.putInt(statement.field()).putLong(statement.number());
        case Stmt.NAMED_ARGS_FIELD_NUMBER ->
            named += putField(Hashing.sha256().newHasher(), statement).hash().asLong();
        default -> putField(hasher, statement);
      }
    }
    hasher.putInt(0).putLong(named);
  }

  private static Hasher putField(Hasher hasher, WireReader at) {
    int length = at.until() - at.from();
    return hasher.putInt(at.field()).putInt(length).putBytes(at.array(), at.from(), length);
  }

  private static Hasher start(String key) {
    return Hashing.sha256().newHasher().putInt(key.length()).putUnencodedChars(key);
  }
}
