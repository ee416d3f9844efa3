package dev.flotilla.control.sequencer;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.CatalogLog;

/** Encodes stretches of the sequencer's log, once for all the streams that are in step. */
final class EncodedRanges {
  private final CatalogLog log;
  private long lastAfter;
  private long lastThrough;
  private ByteString last = ByteString.EMPTY;

  EncodedRanges(CatalogLog log) {
    this.log = log;
  }

  /** The log must have no gap past {@code after}. */
  ByteString between(long after, long through) {
    if (after == through) {
      return ByteString.EMPTY;
    }
    if (after != lastAfter || through != lastThrough) {
      lastAfter = after;
      lastThrough = through;
      last = log.stretch(after, through);
    }
    return last;
  }
}
