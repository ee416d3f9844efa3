package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Buffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane to one peer. It dials when it is first needed, and watches for silence.
 *
 * <p>Silence is counted in ticks of this node's own loop, so a pause of this process counts as one
 * tick however long it was. Any byte from the peer ends a silence. While the link is connecting or
 * in doubt, messages are held back: if the peer then proves to be gone, they are known not to have
 * been sent, and their callers can safely go elsewhere.
 *
 * <p>A silent peer's calls fail, but its connections stay open. It may only be busy, and new
 * handshakes would make it busier still.
 */
final class Link implements Dial.Listener {
  static final String SILENT = "it has fallen silent";

  static final int PING_TICKS = 2;
  static final int DOUBT_TICKS = 5;
  static final int SILENT_TICKS = 14;

  /** Each handshake that fails in a row gives the next this much longer, and a longer pause. */
  private static final int HANDSHAKE_TICKS = 60;

  private static final int MAX_FAILED_HANDSHAKES = 3;
  private static final int REDIAL_TICKS = 2;

  /** One-way messages call for a sign of life only once the last one is older than this. */
  private static final int ONE_WAY_TICKS = 5;

  /** How often the open link of a peer that is down is pinged. */
  private static final int PROBE_TICKS = 10;

  /**
   * A suspended link is closed after this long, since a proxy may acknowledge bytes that it cannot
   * deliver.
   */
  static final int MAX_SUSPENDED_TICKS = 100;

  static final int MAX_MESSAGES = 1 << 16;

  private sealed interface Held {}

  private record HeldCall(Call call) implements Held {}

  private record HeldMessage(Method<?, ?> method, MessageLite message) implements Held {}

  private final LocalEnd endpoint;
  private final Watch watch;
  private final Peer peer;
  private final Method.Lane lane;
  private final OpenCalls calls;
  private List<Held> held = new ArrayList<>();
  private long heldBytes;
  private @Nullable Dial dial;

  /** Set once the dial has passed its handshake. */
  private @Nullable FrameSocket connection;

  /** Something has been written since the peer was last heard. */
  private boolean unacknowledged;

  private long lastHeardTick;

  /** The ticks since then in which the peer was expected to speak. */
  private int silentTicks;

  /** The ticks since then in which the peer was down, and the connection was kept. */
  private int suspendedTicks;

  /** A distant peer is allowed its round trip on top of each limit. */
  private volatile int roundTripTicks;

  /** The dial has a socket, so it costs the peer work. A refused or lost one costs it none. */
  private boolean shakingHands;

  private int failedHandshakes;
  private volatile boolean isSound;
  private volatile int failures;

  Link(LocalEnd endpoint, Watch watch, Peer peer, Method.Lane lane) {
    this.endpoint = endpoint;
    this.watch = watch;
    this.peer = peer;
    this.lane = lane;
    this.calls = new OpenCalls(peer.name());
  }

  boolean hasRoom(long account, int bytes) {
    long capacityBytes = LocalEnd.MAX_BACKLOG_BYTES - heldBytes;
    return capacityBytes >= 0
        && held.size() + calls.size() < MAX_MESSAGES
        && (connection == null || connection.hasRoom(account, bytes, capacityBytes));
  }

  /** Whether it is open, and neither it nor its peer is in doubt. For any thread. */
  boolean isSound() {
    return isSound;
  }

  /** How often it has failed its calls. For any thread. */
  int failures() {
    return failures;
  }

  /** For any thread. */
  int roundTripTicks() {
    return roundTripTicks;
  }

  boolean wasHeardLately() {
    return connection != null && quietTicks() < SILENT_TICKS / 2;
  }

  boolean isAboutToSend() {
    return connection != null && connection.isAboutToSend();
  }

  boolean hasSocket() {
    return connection != null || shakingHands;
  }

  /** Whether the link expects anything from the peer, and so needs ticks. */
  boolean isWaiting() {
    return connection == null ? dial != null : unacknowledged || calls.size() > 0;
  }

  private long quietTicks() {
    return watch.ticks() - lastHeardTick;
  }

  /**
   * Calls for a sign of life if the last is older than that, so that a call seldom finds a dead
   * link.
   */
  void checkIfQuietFor(int ticks) {
    if (connection != null && quietTicks() > ticks) {
      unacknowledged = true;
      peer.watch();
    }
  }

  void send(Call call) {
    if (connection == null || isInDoubt()) {
      hold(new HeldCall(call), call.requestBytes());
    } else {
      unacknowledged = true;
      connection.write(calls.add(call), call);
    }
  }

  void send(Method<?, ?> method, MessageLite message) {
    if (connection == null || isInDoubt()) {
      hold(new HeldMessage(method, message), message.getSerializedSize());
    } else {
      checkIfQuietFor(ONE_WAY_TICKS);
      connection.write(FrameSocket.MESSAGE, 0, method.number(), message);
    }
  }

  private boolean isInDoubt() {
    return silentTicks >= DOUBT_TICKS + roundTripTicks;
  }

  private void hold(Held next, int bytes) {
    held.add(next);
    heldBytes += bytes;
    dial();
  }

  private void release(Held next) {
    switch (next) {
      case HeldCall(Call call) -> send(call);
      case HeldMessage(Method<?, ?> method, MessageLite message) -> send(method, message);
    }
  }

  /** Starts to connect, unless the link is open or an attempt is under way. */
  void dial() {
    if (dial == null) {
      silentTicks = 0;
      dial = new Dial(endpoint, this, endpoint.handshake().hello(peer.name(), lane.name()));
      dial.start(peer.address());
      peer.watch();
    }
  }

  /** How often to dial a peer that is down. */
  int redialTicks() {
    return REDIAL_TICKS << failedHandshakes;
  }

  void tick(long nowNanos) {
    calls.failOverdue(nowNanos);
    refuseOverdue(nowNanos);
    if (connection != null && peer.isDown()) {
      probe(connection);
    } else if (connection != null) {
      watch(connection);
    } else if (dial != null && ++silentTicks >= HANDSHAKE_TICKS * (1 + failedHandshakes)) {
      onLost("it does not answer");
    } else if (!held.isEmpty() && silentTicks >= SILENT_TICKS + roundTripTicks) {
      peer.onTrouble("it does not answer");
      refuseHeld("it does not answer");
    }
  }

  private void watch(FrameSocket open) {
    if (isWaiting()) {
      silentTicks++;
      isSound = !isInDoubt();
    }
    if (silentTicks >= SILENT_TICKS + roundTripTicks) {
      onSilence();
    } else if (silentTicks == PING_TICKS) {
      unacknowledged = true;
      open.signal(FrameSocket.PING);
    }
  }

  /** If the peer has answered on another connection meanwhile, the fault lies with this one. */
  private void onSilence() {
    if (peer.wasHeardLately() || suspendedTicks > 0) {
      onLost(SILENT);
    } else {
      peer.onTrouble(SILENT);
    }
  }

  /** A busy process's kernel still acknowledges the pings, and a broken network does not. */
  private void probe(FrameSocket open) {
    if (open.isCutOff()) {
      peer.setCutOff(true);
      onLost(SILENT);
    } else if (suspendedTicks >= MAX_SUSPENDED_TICKS) {
      onLost(SILENT);
    } else if (suspendedTicks++ % PROBE_TICKS == 0) {
      open.signal(FrameSocket.PING);
    }
  }

  /** The peer is down. The link stays in doubt until it is heard, even if the peer comes back. */
  void suspend(String reason) {
    stopConnecting();
    countFailure();
    if (connection != null) {
      unacknowledged = true;
      silentTicks = DOUBT_TICKS + roundTripTicks;
      suspendedTicks++;
      connection.signal(FrameSocket.PING);
    }
    refuseHeld(reason);
    calls.failImpatient(reason);
  }

  void flush() {
    if (connection != null) {
      connection.flush();
    }
  }

  /** Gives up a dial that has no socket yet. */
  void stopConnecting() {
    if (!hasSocket()) {
      hangUp();
    }
  }

  @Override
  public void onConnected(long roundTripNanos) {
    roundTripTicks = (int) Math.min(roundTripNanos / NettyNetwork.TICK.toNanos(), SILENT_TICKS);
    silentTicks = 0;
    shakingHands = true;
    peer.setCutOff(false);
  }

  @Override
  public void onOpen(FrameSocket opened) {
    connection = opened;
    shakingHands = false;
    failedHandshakes = 0;
    opened.suit(lane);
    peer.onReached();
    onHeard();
  }

  /** A peer that is down must do more than speak: it must show that it hears this node. */
  @Override
  public void onHeard() {
    if (peer.isDown()) {
      return;
    }
    unacknowledged = false;
    lastHeardTick = watch.ticks();
    suspendedTicks = 0;
    silentTicks = 0;
    if (!isSound) {
      isSound = true;
    }
    if (!held.isEmpty()) {
      takeHeld().forEach(this::release);
    }
  }

  @Override
  public void onFrame(FrameSocket from, byte kind, long tag, int method, Buffer body)
      throws IOException {
    switch (kind) {
      case FrameSocket.CALL ->
          endpoint.handlers().handle(peer.name(), method, body, new Answers(endpoint, from), tag);
      case FrameSocket.MESSAGE -> endpoint.handlers().receive(peer.name(), method, body);
      case FrameSocket.ALIVE -> {
        peer.onReached();
        onHeard();
      }
      default -> calls.onFrame(kind, tag, body);
    }
  }

  @Override
  public void onLost(String reason) {
    failedHandshakes = shakingHands ? Math.min(failedHandshakes + 1, MAX_FAILED_HANDSHAKES) : 0;
    if (connection != null) {
      peer.redialSoon();
    }
    // The peer is judged before any call fails, so that a caller who tries again is told at once.
    hangUp();
    peer.onTrouble(reason);
    close(reason);
  }

  @Override
  public void onRefused() {
    peer.onRefused();
  }

  /** Drops the connection, and fails all that waited on it. */
  void close(String reason) {
    hangUp();
    countFailure();
    refuseHeld(reason);
    calls.failAll(reason);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  private void countFailure() {
    isSound = false;
    failures++;
  }

  private void hangUp() {
    if (dial != null) {
      dial.abandon();
    }
    dial = null;
    connection = null;
    shakingHands = false;
  }

  private void refuseHeld(String reason) {
    for (Held next : takeHeld()) {
      if (next instanceof HeldCall(Call call)) {
        peer.refuse(call, reason);
      }
    }
  }

  private void refuseOverdue(long nowNanos) {
    if (held.isEmpty()) {
      return;
    }
    for (Held next : takeHeld()) {
      if (next instanceof HeldCall(Call call) && nowNanos - call.deadlineNanos() >= 0) {
        peer.refuse(call, "it did not answer in time");
      } else {
        release(next);
      }
    }
  }

  private List<Held> takeHeld() {
    List<Held> taken = held;
    held = new ArrayList<>();
    heldBytes = 0;
    return taken;
  }
}
