package dev.flotilla.raft.log;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.raft.TermOpening;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A {@link LogEntry} that stays encoded. The leader encodes it once, and those bytes go to its disk
 * and to each follower's. Only the few bytes before the payload are ever decoded:
 *
 * <pre>
 * | tag | term: varint | tag of the kind | length: varint | payload |
 * </pre>
 */
public final class Entry {
  /** What an entry costs beyond its bytes, so that bounds in bytes also bound counts. */
  private static final int OVERHEAD_BYTES = 128;

  private static final int TERM_TAG = LogEntry.TERM_FIELD_NUMBER << 3;

  public final ByteString bytes;
  public final long term;

  /** The number of the field that gives its kind, or 0. */
  private final int kind;

  private final int payloadStart;

  /** Where the store's log has it, once it is written. */
  long position;

  public Entry(ByteString bytes) {
    checkState(bytes.byteAt(0) == TERM_TAG, "an entry has no term");
    long read = 0;
    int at = 0;
    do {
      read |= (bytes.byteAt(at + 1) & 0x7fL) << (7 * at);
    } while (bytes.byteAt(++at) < 0);
    at++;
    this.bytes = bytes;
    this.term = read;
    this.kind = at == bytes.size() ? 0 : bytes.byteAt(at++) >> 3;
    while (kind != 0 && bytes.byteAt(at++) < 0) {}
    this.payloadStart = at;
  }

  public static Entry ofCommand(long term, ByteString command) {
    byte[] bytes =
        new byte
            [CodedOutputStream.computeUInt64Size(LogEntry.TERM_FIELD_NUMBER, term)
                + CodedOutputStream.computeBytesSize(LogEntry.COMMAND_FIELD_NUMBER, command)];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      out.writeUInt64(LogEntry.TERM_FIELD_NUMBER, term);
      out.writeBytes(LogEntry.COMMAND_FIELD_NUMBER, command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Entry(unsafeWrap(bytes));
  }

  public int weight() {
    return bytes.size() + OVERHEAD_BYTES;
  }

  public boolean isCommand() {
    return kind == LogEntry.COMMAND_FIELD_NUMBER;
  }

  public boolean isMembership() {
    return kind == LogEntry.MEMBERSHIP_FIELD_NUMBER;
  }

  public boolean isScrub() {
    return kind == LogEntry.SCRUB_FIELD_NUMBER;
  }

  public boolean isOpening() {
    return kind == LogEntry.OPENING_FIELD_NUMBER;
  }

  public boolean isObservedCommit() {
    return kind == LogEntry.OBSERVED_COMMIT_FIELD_NUMBER;
  }

  /** A view, not a copy. */
  public ByteString payload() {
    return bytes.substring(payloadStart);
  }

  public TermOpening opening() {
    return Records.parse(TermOpening.parser(), payload());
  }

  public Stamp observedCommit() {
    return Records.parse(Stamp.parser(), payload());
  }

  public Membership membership() {
    return Records.parse(Membership.parser(), payload().toByteArray());
  }
}
