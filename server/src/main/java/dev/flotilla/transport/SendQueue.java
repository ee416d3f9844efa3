package dev.flotilla.transport;

import static java.util.Comparator.comparingLong;

import dev.flotilla.runtime.Buffer;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The messages that wait for a connection, in the order in which they would end if it were shared
 * equally among accounts. So a short one passes a long one, none is passed for ever, and few are
 * ever half sent, for the peer to hold. A message of {@link Network#NOBODY} has a share of its own.
 */
final class SendQueue {
  static final class Message {
    final byte kind;
    final long tag;
    final int method;
    final long account;
    final Buffer body;
    private int sentBytes;
    private long end;

    Message(byte kind, long tag, int method, long account, Buffer body) {
      this.kind = kind;
      this.tag = tag;
      this.method = method;
      this.account = account;
      this.body = body;
    }

    int sentBytes() {
      return sentBytes;
    }

    int leftBytes() {
      return body.size() - sentBytes;
    }
  }

  private static final class Share {
    long bytes;
    long end;
  }

  private final Queue<Message> messages = new PriorityQueue<>(comparingLong(it -> it.end));
  private final Map<Long, Share> shares = new HashMap<>();
  private int unowned;
  private long bytes;

  /** The bytes that each share would have sent by now. Every {@code end} is on this scale. */
  private long progress;

  void add(Message message) {
    bytes += message.leftBytes();
    if (message.account == Network.NOBODY) {
      unowned++;
      message.end = progress + message.leftBytes();
    } else {
      Share share = shares.computeIfAbsent(message.account, _ -> new Share());
      share.bytes += message.leftBytes();
      share.end = Math.max(share.end, progress) + message.leftBytes();
      message.end = share.end;
    }
    messages.add(message);
  }

  @Nullable Message first() {
    return messages.peek();
  }

  /** This much more of the first message has gone. */
  void onSent(int sentBytes) {
    Message first = messages.element();
    progress += Math.ceilDiv(sentBytes, shares.size() + unowned);
    bytes -= sentBytes;
    first.sentBytes += sentBytes;
    shares.computeIfPresent(
        first.account,
        (_, share) -> {
          share.bytes -= sentBytes;
          return share.bytes == 0 ? null : share;
        });
    if (first.leftBytes() == 0) {
      messages.remove();
      unowned -= first.account == Network.NOBODY ? 1 : 0;
    }
  }

  long bytes() {
    return bytes;
  }

  /** Of all accounts. */
  long ownedBytes() {
    return shares.values().stream().mapToLong(share -> share.bytes).sum();
  }

  long bytesOf(long account) {
    Share share = shares.get(account);
    return share == null ? 0 : share.bytes;
  }

  void clear() {
    messages.clear();
    shares.clear();
    unowned = 0;
    bytes = 0;
  }
}
