package dev.flotilla.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.transport.Levels;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;

/**
 * A connection between a loop of this node and one of a peer's, on which both make calls. The
 * nodes' own loops have shaken hands on it, and it now belongs to that loop.
 *
 * <p>It watches for silence as a {@link Link} does. It also follows the node's judgement of the
 * peer, whose other loops may well answer while the one that runs its shards hangs.
 */
final class QueryLink implements FrameSocket.Owner, Network.Replies {
  /** The lane that its handshake names. */
  static final String LANE = "QUERY";

  /** After this long with no traffic, this end makes no more calls on it. */
  private static final int RETIRE_TICKS = 200;

  /** A link is closed later, so that no call of the other end's is on its way then. */
  private static final int CLOSE_TICKS = 300;

  private static final long RAISE_SECONDS = 5;

  final Peer peer;
  final boolean isDialled;

  private final LocalEnd endpoint;
  private final Executor nodeLoop;
  private final FrameSocket connection;
  private final Answers answers;
  private final OpenCalls calls;

  /** Each end's first frame tells its level, and shows that it has reached its loop. */
  private boolean isGreeted;

  private int toldLevel;
  private int seenFailures;
  private int idleTicks;
  private boolean isRetired;
  private long lastAliveNanos;

  /** The ticks since the peer was last heard in which it was expected to speak. */
  private int silentTicks;

  QueryLink(
      LocalEnd endpoint, Executor nodeLoop, Peer peer, FrameSocket.Moved moved, boolean isDialled) {
    this.endpoint = endpoint;
    this.nodeLoop = nodeLoop;
    this.peer = peer;
    this.isDialled = isDialled;
    this.isGreeted = !isDialled;
    this.calls = new OpenCalls(peer.name());
    this.seenFailures = peer.requests.failures();
    this.lastAliveNanos = endpoint.loop().nanoTime();
    this.connection = moved.resume(endpoint, this);
    this.answers = new Answers(endpoint, connection);
    connection.suit(Method.Lane.REQUEST);
    tellLevel();
  }

  boolean isUsable() {
    return isGreeted
        && !isRetired
        && connection.isOpen()
        && silentTicks < Link.DOUBT_TICKS + peer.requests.roundTripTicks()
        && peer.requests.isSound()
        && peer.requests.failures() == seenFailures;
  }

  /** Whether it will never be usable again. */
  boolean isSpent() {
    return isRetired || isClosed();
  }

  boolean isClosed() {
    return !connection.isOpen();
  }

  boolean hasCalls() {
    return calls.size() > 0;
  }

  boolean isAboutToSend() {
    return connection.isAboutToSend();
  }

  void send(Call call) {
    if (calls.size() >= Link.MAX_MESSAGES
        || call.requestBytes() > endpoint.maxMessageBytes()
        || !connection.hasRoom(call.account(), call.requestBytes(), LocalEnd.MAX_BACKLOG_BYTES)) {
      Failure full = Code.UNREACHABLE.because("too many messages wait for node " + peer.name());
      endpoint.loop().execute(() -> call.onFailure(full));
      return;
    }
    idleTicks = 0;
    tellLevel();
    connection.write(ownTag(calls.add(call)), call);
  }

  @Override
  public void answer(long tag, MessageLite answer) {
    tellLevel();
    answers.answer(tag, answer);
  }

  @Override
  public void answer(long tag, long account, String database, Buffer answer) {
    tellLevel();
    answers.answer(tag, account, database, answer);
  }

  @Override
  public void fail(long tag, Failure failure) {
    tellLevel();
    answers.fail(tag, failure);
  }

  void tick(long nowNanos) {
    calls.failOverdue(nowNanos);
    int failures = peer.requests.failures();
    if (failures != seenFailures) {
      seenFailures = failures;
      calls.failAll("it is out of reach");
    }
    idleTicks = hasCalls() ? 0 : idleTicks + 1;
    isRetired |= idleTicks >= RETIRE_TICKS;
    if (peer.hasLeft() || idleTicks >= CLOSE_TICKS) {
      close("the connection is no longer needed");
    } else if (hasCalls() || silentTicks > 0 || !isGreeted) {
      countSilence();
    }
  }

  /** A silent connection stays for a while, since a new handshake would burden a busy peer. */
  private void countSilence() {
    silentTicks++;
    if (silentTicks >= Link.MAX_SUSPENDED_TICKS) {
      close(Link.SILENT);
    } else if (silentTicks >= Link.SILENT_TICKS + peer.requests.roundTripTicks()) {
      calls.failAll(Link.SILENT);
    } else if (silentTicks == Link.PING_TICKS && isGreeted) {
      connection.signal(FrameSocket.PING);
    }
  }

  @Override
  public void onBytes() {
    silentTicks = 0;
    idleTicks = 0;
  }

  @Override
  public void onPartOfFrame() {
    long now = endpoint.loop().nanoTime();
    if (now - lastAliveNanos >= Inbound.ALIVE_NANOS) {
      lastAliveNanos = now;
      connection.signal(FrameSocket.ALIVE);
    }
  }

  @Override
  public void onFrame(byte kind, long tag, int method, Buffer body) throws IOException {
    switch (kind) {
      case FrameSocket.CALL -> endpoint.handlers().handle(peer.name(), method, body, this, tag);
      case FrameSocket.ANSWER, FrameSocket.FAILED -> calls.onFrame(kind, ownTag(tag), body);
      case FrameSocket.PING -> connection.signal(FrameSocket.ALIVE);
      case FrameSocket.ALIVE -> {}
      case FrameSocket.LEVEL -> onLevel(Messages.parse(Levels.parser(), body));
      default -> throw new IOException("it sent a frame of unknown kind " + kind);
    }
  }

  @Override
  public void onClosed(String reason) {
    calls.failAll(reason);
  }

  void close(String reason) {
    connection.abort();
    calls.failAll(reason);
  }

  private long ownTag(long tag) {
    return isDialled ? tag : -tag;
  }

  /** The level rises on another thread, so it is looked at before each message. */
  private void tellLevel() {
    LevelExchange levels = endpoint.handshake().levels;
    if (levels.current() > toldLevel) {
      Levels own = levels.own();
      toldLevel = own.getCurrent();
      connection.write(FrameSocket.LEVEL, 0, 0, own);
    }
  }

  /** No later frame may be read until the folder is marked. So a finalize blocks the loop once. */
  private void onLevel(Levels theirs) throws IOException {
    isGreeted = true;
    LevelExchange levels = endpoint.handshake().levels;
    if (theirs.getCurrent() <= levels.current()) {
      return;
    }
    CompletableFuture<Void> agreed = new CompletableFuture<>();
    nodeLoop.execute(() -> {
      try {
        levels.agree(peer.name(), theirs);
        agreed.complete(null);
      } catch (IOException refusal) {
        agreed.completeExceptionally(refusal);
      }
    });
    try {
      agreed.get(RAISE_SECONDS, SECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw new IOException("this node has not taken its level", e);
    }
  }
}
