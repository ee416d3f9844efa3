package dev.flotilla.transport;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method.Lane;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another node: the links to it, and whether it is known to be down. While it is, messages to it
 * are refused at once. Its open links are then only pinged, and once it has none, its urgent link
 * keeps dialling.
 */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  /** A peer that is down is dialled often for this long after it was last missed. */
  private static final int MISSED_TICKS = 20;

  /** The peer's {@link QueryLink}s are used only while this is sound, and fail with it. */
  final Link requests;

  private final LocalEnd endpoint;
  private final Watch watch;
  private final String name;

  private final Map<Lane, Link> links = new EnumMap<>(Lane.class);
  private final Map<String, Inbound> acceptedByLane = new HashMap<>();

  private InetSocketAddress address;

  /** Why the peer is taken to be down, or null if it is not. */
  private @Nullable String trouble;

  /** The peer has been reached since it was last said to be gone. */
  private boolean known;

  /**
   * The peer's kernel has stopped acknowledging one link's bytes, and has not been heard from
   * since.
   */
  private boolean isCutOff;

  private boolean isWatched;
  private volatile boolean hasLeft;
  private int ticksSinceRedial;

  /** When it went down, or a message was last meant for it. */
  private long missedAtTick;

  Peer(LocalEnd endpoint, Watch watch, String name, InetSocketAddress address) {
    this.endpoint = endpoint;
    this.watch = watch;
    this.name = name;
    this.address = address;
    this.requests = new Link(endpoint, watch, this, Lane.REQUEST);
  }

  String name() {
    return name;
  }

  InetSocketAddress address() {
    return address;
  }

  /** Open connections stay, and the next dial goes to {@code address}. */
  void moveTo(InetSocketAddress address) {
    this.address = address;
  }

  void close() {
    hasLeft = true;
    trouble = "it has left the fleet";
    links.values().forEach(link -> link.close("it has left the fleet"));
    acceptedByLane.values().forEach(inbound -> inbound.close("it has left the fleet"));
  }

  /** For any thread. */
  boolean hasLeft() {
    return hasLeft;
  }

  boolean isDown() {
    return trouble != null;
  }

  boolean isConnected() {
    return !isCutOff && Iterables.any(links.values(), Link::hasSocket);
  }

  void connect(Lane lane) {
    if (!isDown()) {
      link(lane).dial();
    }
  }

  /** See {@link Network#flush}. */
  void flush() {
    Link link = links.get(Lane.REQUEST);
    if (link != null) {
      link.flush();
    }
    Inbound inbound = acceptedByLane.get(Lane.REQUEST.name());
    if (inbound != null) {
      inbound.connection().flush();
    }
  }

  void setCutOff(boolean isCutOff) {
    this.isCutOff = isCutOff;
  }

  void send(Call call) {
    watch();
    Lane theirs = call.method().lane().returnsOn();
    if (theirs != null) {
      Inbound way = wayBack(theirs, call.requestBytes());
      if (way == null) {
        refuse(call, "it is not connected");
      } else {
        way.send(call);
      }
      return;
    }
    missedAtTick = watch.ticks();
    Link link = link(call.method().lane());
    if (trouble == null && link.hasRoom(call.account(), call.requestBytes())) {
      link.send(call);
    } else {
      refuse(call, trouble != null ? trouble : "too many messages are waiting for it");
    }
  }

  void send(Method<?, ?> method, MessageLite message) {
    Lane theirs = method.lane().returnsOn();
    if (theirs != null) {
      Inbound way = wayBack(theirs, message.getSerializedSize());
      if (way != null) {
        way.send(method, message);
      }
      return;
    }
    missedAtTick = watch.ticks();
    Link link = link(method.lane());
    if (trouble == null && link.hasRoom(Network.NOBODY, message.getSerializedSize())) {
      link.send(method, message);
    }
  }

  private @Nullable Inbound wayBack(Lane theirs, int bytes) {
    Inbound inbound = acceptedByLane.get(theirs.name());
    return inbound != null && inbound.hasRoom(bytes) ? inbound : null;
  }

  /** See {@link Network#isAboutToSend}. */
  boolean isAboutToSend(Lane lane) {
    Lane theirs = lane.returnsOn();
    if (theirs != null) {
      Inbound inbound = acceptedByLane.get(theirs.name());
      return inbound != null && inbound.connection().isAboutToSend();
    }
    Link link = links.get(lane);
    return link != null && link.isAboutToSend();
  }

  /** Fails a call that was never sent. */
  void refuse(Call call, String reason) {
    Failure failure = Code.UNREACHABLE.because("cannot reach node " + name + ": " + reason);
    endpoint.loop().execute(() -> call.onFailure(failure));
  }

  int linkCount() {
    return links.size();
  }

  /** Asks for ticks, which end once nothing more is awaited from the peer. */
  void watch() {
    if (!isWatched) {
      isWatched = true;
      watch.add(this);
    }
  }

  void checkLinksQuietFor(int ticks) {
    links.values().forEach(link -> link.checkIfQuietFor(ticks));
  }

  /** Returns whether the peer needs the next tick too. */
  boolean tick(long nowNanos) {
    if (isDown() && ++ticksSinceRedial >= redialTicks()) {
      ticksSinceRedial = 0;
      redial();
    }
    for (Link link : links.values()) {
      link.tick(nowNanos);
    }
    for (Inbound inbound : acceptedByLane.values()) {
      inbound.tick(nowNanos);
    }
    isWatched = !hasLeft && (isDown() || isAwaited());
    return isWatched;
  }

  private int redialTicks() {
    boolean isMissed = watch.ticks() - missedAtTick <= MISSED_TICKS;
    return Math.max(link(Lane.URGENT).redialTicks(), isMissed ? 0 : watch.idleRedialTicks());
  }

  private boolean isAwaited() {
    return Iterables.any(links.values(), Link::isWaiting)
        || Iterables.any(acceptedByLane.values(), Inbound::isWaiting);
  }

  boolean wasHeardLately() {
    return Iterables.any(links.values(), Link::wasHeardLately);
  }

  /** One link has failed. Unless another shows that the peer is alive, so has the peer. */
  void onTrouble(String reason) {
    if (isDown()) {
      trouble = reason;
    } else if (!wasHeardLately()) {
      LOG.warn("Cannot reach node {}: {}", name, reason);
      trouble = reason;
      missedAtTick = watch.ticks();
      watch();
      endpoint.handlers().lostListeners.forEach(listener -> listener.accept(name));
      links.values().forEach(link -> link.suspend(reason));
      redialSoon();
    }
  }

  /** A dial that is refused is the quickest sign that the peer's process has died. */
  void redialSoon() {
    endpoint.loop().execute(this::redial);
  }

  void onRefused() {
    if (known && isDown()) {
      known = false;
      endpoint.handlers().goneListeners.forEach(listener -> listener.accept(name));
    }
  }

  void onReached() {
    known = true;
    isCutOff = false;
    if (isDown()) {
      LOG.info("Node {} is within reach", name);
      trouble = null;
    }
  }

  /** The peer has dialled this node, so it is up, and has given up its last such connection. */
  void onAccepted(String lane, Inbound inbound) {
    Inbound replaced = acceptedByLane.put(lane, inbound);
    if (replaced != null) {
      replaced.close("it has dialled again");
    }
    if (isDown()) {
      // An attempt from before the peer came back may yet fail, and would then condemn it again.
      link(Lane.URGENT).stopConnecting();
      onReached();
    }
  }

  private void redial() {
    if (isDown() && !hasLeft && !Iterables.any(links.values(), Link::hasSocket)) {
      link(Lane.URGENT).dial();
    }
  }

  private Link link(Lane lane) {
    Link link = links.get(lane);
    if (link == null) {
      link = lane == Lane.REQUEST ? requests : new Link(endpoint, watch, this, lane);
      links.put(lane, link);
    }
    return link;
  }
}
