package dev.flotilla.consensus;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.RaftMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers the messages of all shards, and sends one envelope for each peer and lane. */
final class Outbox {
  private static final int ENVELOPE_BYTES = 1 << 20;

  private final Map<String, List<RaftMessage>> urgent = new LinkedHashMap<>();
  private final Map<String, List<RaftMessage>> replication = new LinkedHashMap<>();

  void add(String to, RaftMessage message) {
    (message.hasAppend() || message.hasAppendReply() ? replication : urgent)
        .computeIfAbsent(to, _ -> new ArrayList<>())
        .add(message);
  }

  boolean isEmpty() {
    return urgent.isEmpty() && replication.isEmpty();
  }

  void send(Network network) {
    urgent.forEach((to, messages) -> send(network, to, PeerCalls.URGENT, messages));
    replication.forEach((to, messages) -> send(network, to, PeerCalls.REPLICATE, messages));
  }

  private static void send(
      Network network, String to, Method<Envelope, ?> method, List<RaftMessage> messages) {
    int first = 0;
    int bytes = 0;
    for (int i = 0; i < messages.size(); i++) {
      bytes += messages.get(i).getSerializedSize();
      if (bytes >= ENVELOPE_BYTES || i == messages.size() - 1) {
        List<RaftMessage> part = messages.subList(first, i + 1);
        network.send(to, method, Envelope.newBuilder().addAllMessages(part).build());
        first = i + 1;
        bytes = 0;
      }
    }
  }
}
