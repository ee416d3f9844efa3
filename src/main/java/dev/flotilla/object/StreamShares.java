package dev.flotilla.object;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** A node's idle streams by account, so that one that hoards them loses only its own. */
final class StreamShares {
  private static final class Share {
    /** Longest idle first. */
    final SequencedSet<Stream> streams = new LinkedHashSet<>();

    long bytes;
  }

  private final Map<Long, Share> shares = new LinkedHashMap<>();
  private int size;

  void add(Stream stream) {
    Share share = shares.computeIfAbsent(accountOf(stream), _ -> new Share());
    share.streams.addLast(stream);
    share.bytes += stream.idleBytes;
    size++;
  }

  void remove(Stream stream) {
    Share share = requireNonNull(shares.get(accountOf(stream)));
    share.streams.remove(stream);
    share.bytes -= stream.idleBytes;
    size--;
    if (share.streams.isEmpty()) {
      shares.remove(accountOf(stream));
    }
  }

  int size() {
    return size;
  }

  /** The longest idle of the account whose streams hold the most memory. */
  Stream firstToClose() {
    return Collections.max(shares.values(), comparingLong(share -> share.bytes)).streams.getFirst();
  }

  private static long accountOf(Stream stream) {
    return stream.object.database().getAccount();
  }
}
