package dev.flotilla.raft.driver;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Gathers the messages of all shards, and sends one envelope for each peer and lane. */
final class Outbox implements BiConsumer<String, RaftMessage> {
  private static final int ENVELOPE_BYTES = 1 << 20;

  private static final class Parcel {
    final String to;
    final Method<Envelope, ?> method;
    final Envelope.Builder envelope = Envelope.newBuilder();
    int bytes;
    boolean isUnhurried = true;

    Parcel(String to, Method<Envelope, ?> method) {
      this.to = to;
      this.method = method;
    }
  }

  /** A turn has few peers, so a list serves. The last parcel for a peer is the one with room. */
  private final List<Parcel> parcels = new ArrayList<>();

  @Override
  public void accept(String to, RaftMessage message) {
    Parcel parcel = parcelFor(to, methodOf(message));
    parcel.envelope.addMessages(message);
    parcel.bytes += message.getSerializedSize();
    parcel.isUnhurried &=
        message.getAppend().getUnhurried() || message.getAppendReply().getUnhurried();
  }

  private static Method<Envelope, ?> methodOf(RaftMessage message) {
    if (message.hasAppend()) {
      return PeerCalls.REPLICATE;
    }
    return message.hasAppendReply() ? PeerCalls.REPLICATED : PeerCalls.URGENT;
  }

  boolean isEmpty() {
    return parcels.isEmpty();
  }

  /** Whether no commit, and no election, is expected to wait for any of its messages. */
  boolean isUnhurried() {
    for (Parcel parcel : parcels) {
      if (!parcel.isUnhurried) {
        return false;
      }
    }
    return true;
  }

  /** Leaves the outbox empty. */
  void send(Network network) {
    for (Parcel parcel : parcels) {
      network.send(parcel.to, parcel.method, parcel.envelope.build());
    }
    parcels.clear();
  }

  private Parcel parcelFor(String to, Method<Envelope, ?> method) {
    for (Parcel parcel : parcels) {
      if (parcel.method.lane() == method.lane()
          && parcel.bytes < ENVELOPE_BYTES
          && parcel.to.equals(to)) {
        return parcel;
      }
    }
    parcels.add(new Parcel(to, method));
    return parcels.getLast();
  }
}
