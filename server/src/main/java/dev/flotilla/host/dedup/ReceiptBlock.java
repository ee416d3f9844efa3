package dev.flotilla.host.dedup;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Receipts that are packed one after another, so that they cost the garbage collector nothing. */
final class ReceiptBlock {
  private static final int USUAL_BYTES = 16 << 10;

  /** Each receipt follows its length. */
  private static final int HEADER_BYTES = Integer.BYTES;

  private final ByteBuffer entries;

  /**
   * The sorted hashes of the receipts' attempts. There is no search until a failover, and then
   * there are thousands, so the first one makes this for the rest.
   */
  private int @Nullable [] index;

  ReceiptBlock(ByteString first) {
    entries = ByteBuffer.allocate(Math.max(USUAL_BYTES, HEADER_BYTES + first.size()));
    add(first);
  }

  int capacity() {
    return entries.capacity();
  }

  boolean hasRoomFor(ByteString receipt) {
    return entries.remaining() >= HEADER_BYTES + receipt.size();
  }

  void add(ByteString receipt) {
    receipt.copyTo(entries.putInt(receipt.size()));
    index = null;
  }

  /** Oldest first. */
  void forEach(Consumer<WireReader> action) {
    WireReader receipt = new WireReader();
    for (int at = 0; at < entries.position(); at = endOf(at)) {
      action.accept(open(receipt, at));
    }
  }

  Optional<Receipt> lastOf(Attempt attempt) {
    int hash = hash(attempt.getEdge(), attempt.getNumber());
    if (Arrays.binarySearch(index(), hash) < 0) {
      return Optional.empty();
    }
    WireReader receipt = new WireReader();
    return offsets()
        .filter(at -> hashOf(open(receipt, at)) == hash)
        .mapToObj(at -> Arrays.copyOfRange(entries.array(), at + HEADER_BYTES, endOf(at)))
        .map(bytes -> Records.parse(Receipt.parser(), bytes))
        .filter(it -> it.hasAttempt() && it.getAttempt().equals(attempt))
        .reduce((_, later) -> later);
  }

  private int[] index() {
    if (index == null) {
      WireReader receipt = new WireReader();
      index = offsets().map(at -> hashOf(open(receipt, at))).sorted().toArray();
    }
    return index;
  }

  private IntStream offsets() {
    return IntStream.iterate(0, at -> at < entries.position(), this::endOf);
  }

  private int endOf(int offset) {
    return offset + HEADER_BYTES + entries.getInt(offset);
  }

  private WireReader open(WireReader receipt, int offset) {
    return receipt.open(entries.array(), offset + HEADER_BYTES, endOf(offset));
  }

  private static int hashOf(WireReader receipt) {
    if (!receipt.next(Receipt.ATTEMPT_FIELD_NUMBER)) {
      return 0;
    }
    WireReader attempt = receipt.enter(receipt);
    return hash(
        attempt.number(Attempt.EDGE_FIELD_NUMBER), attempt.number(Attempt.NUMBER_FIELD_NUMBER));
  }

  /** An edge's id is random, and its numbers count up. */
  private static int hash(long edge, long number) {
    return Long.hashCode(edge + number);
  }
}
