package dev.flotilla.transport;

import static java.util.Comparator.comparingLong;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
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
 * An account's databases divide its share. A message is charged to the node until all of it has
 * gone.
 */
final class SendQueue {
  static final class Message {
    final byte kind;
    final long tag;
    final int method;
    final Tenant tenant;
    final Buffer body;
    private int sentBytes;
    private long end;

    Message(byte kind, long tag, int method, Tenant tenant, Buffer body) {
      this.kind = kind;
      this.tag = tag;
      this.method = method;
      this.tenant = tenant;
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
    final Map<String, Line> databases = new HashMap<>();
    long bytes;
  }

  private static final class Line {
    int messages;
    long end;
  }

  private final LinkMemory memory;

  private final Queue<Message> messages = new PriorityQueue<>(comparingLong(it -> it.end));
  private final Map<Long, Share> shares = new HashMap<>();
  private int unowned;
  private long bytes;

  /** The bytes that each share would have sent by now. Every {@code end} is on this scale. */
  private long progress;

  SendQueue(LinkMemory memory) {
    this.memory = memory;
  }

  void add(Message message) {
    charge(message, 1);
    bytes += message.leftBytes();
    if (message.tenant.account() == Network.NOBODY) {
      unowned++;
      message.end = progress + message.leftBytes();
    } else {
      Share share = shares.computeIfAbsent(message.tenant.account(), _ -> new Share());
      share.bytes += message.leftBytes();
      Line line = share.databases.computeIfAbsent(message.tenant.database(), _ -> new Line());
      line.messages++;
      line.end = Math.max(line.end, progress) + (long) message.leftBytes() * share.databases.size();
      message.end = line.end;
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
    boolean hasGone = first.leftBytes() == 0;
    shares.computeIfPresent(
        first.tenant.account(),
        (_, share) -> {
          share.bytes -= sentBytes;
          if (hasGone) {
            share.databases.computeIfPresent(
                first.tenant.database(), (_, line) -> --line.messages == 0 ? null : line);
          }
          return share.bytes == 0 ? null : share;
        });
    if (hasGone) {
      charge(messages.remove(), -1);
      unowned -= first.tenant.account() == Network.NOBODY ? 1 : 0;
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

  private void charge(Message message, int sign) {
    FairPool pool = message.kind == FrameSocket.ANSWER ? memory.answers() : memory.calls();
    pool.overdraw(message.tenant, (long) sign * message.body.array().length);
  }

  void clear() {
    messages.forEach(message -> charge(message, -1));
    messages.clear();
    shares.clear();
    unowned = 0;
    bytes = 0;
  }
}
