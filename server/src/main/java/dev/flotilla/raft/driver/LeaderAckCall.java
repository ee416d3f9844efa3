package dev.flotilla.raft.driver;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Call;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.raft.LeaderAck;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One call that asks a follower for its acks of several shards. It belongs to its loop. */
abstract class LeaderAckCall implements Call {
  /** A peer is late once it has had this long, and twice its round trip. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1).toNanos();

  /** Heartbeats have long since made up for a call that takes longer. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  final String peer;

  private final Loop loop;
  private final LeaderAckCodec codec;
  private final Method<?, ?> way;
  private final long deadlineNanos;
  private Loop.Timer lateness;

  LeaderAckCall(
      Loop loop, LeaderAckCodec codec, Method<?, ?> way, String peer, long roundTripNanos) {
    this.loop = loop;
    this.codec = codec;
    this.way = way;
    this.peer = peer;
    this.deadlineNanos = loop.nanoTime() + TIMEOUT_NANOS;
    this.lateness =
        loop.schedule(Duration.ofNanos(PATIENCE_NANOS + 2 * roundTripNanos), this::lookOnceMore);
  }

  abstract int shardCount();

  abstract int shardAt(int index);

  abstract void onAck(int index, LeaderAck ack);

  /** The follower is late, or the call has failed. Both may happen, and its acks may yet come. */
  abstract void askOthers();

  void onEnded() {}

  @Override
  public final Method<?, ?> method() {
    return way;
  }

  @Override
  public final long deadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public final int requestBytes() {
    return shardCount() * Integer.BYTES;
  }

  @Override
  public final void writeRequest(Buffer out) {
    for (int i = 0; i < shardCount(); i++) {
      LeaderAckCodec.writeQuestion(out, shardAt(i));
    }
  }

  @Override
  public final void onAnswer(Buffer bytes) throws IOException {
    List<LeaderAck> acks = codec.readAnswer(bytes);
    if (acks.size() != shardCount()) {
      throw new IOException("it did not give an ack for each shard");
    }
    lateness.cancel();
    for (int i = 0; i < acks.size(); i++) {
      onAck(i, acks.get(i));
    }
    onEnded();
  }

  @Override
  public final void onFailure(Failure failure) {
    lateness.cancel();
    askOthers();
    onEnded();
  }

  /** On a busy loop the answer is often in the socket, and a timer waits until that is read. */
  private void lookOnceMore() {
    lateness = loop.schedule(Duration.ZERO, this::askOthers);
  }
}
