package dev.flotilla.hrana;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.StmtResult;

/** A statement's rows as Hrana's JSON spells them, for answers that are not Hrana's. */
public final class JsonRows {
  private JsonRows() {}

  /** An array of arrays of values. */
  public static String of(StmtResult rows) {
    Buffer json = new Buffer();
    JsonOutput out = new JsonOutput();
    out.open(new Output(json));
    out.put('[');
    new JsonResults(out).rows(new WireReader().open(Buffer.of(rows)));
    out.put(']');
    return json.toByteString().toStringUtf8();
  }
}
