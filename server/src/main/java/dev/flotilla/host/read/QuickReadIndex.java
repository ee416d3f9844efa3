package dev.flotilla.host.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.QuickReadIndexReply;
import dev.flotilla.wire.read.QuickReadIndexRequest;
import dev.flotilla.wire.read.ReadIndexRequest;
import dev.flotilla.wire.read.WitnessRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends and answers <em>quick</em> read-index requests, which go to a leader and to one of its
 * followers at the same time. A plain request waits for two turns of the leader's loop and one of a
 * follower's, which are long on busy hosts. Quick requests wait for part of one, and cost more
 * packets.
 */
final class QuickReadIndex {
  /** Unless a later request has been answered, its reads then get a plain one. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  /** A witness that hangs holds a crowd up each time that it is tried. */
  private static final Duration DOUBT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final Network network;
  private final ReadHost host;
  private final Set<String> doubted = new HashSet<>();

  QuickReadIndex(NodeContext context, ReadHost host) {
    this.context = context;
    this.network = context.network();
    this.host = host;
  }

  void serve() {
    network.serve(ReadCalls.ASK_QUICKLY, (copy, asked) -> reply(copy, answer(copy, asked)));
    network.serve(ReadCalls.ASK_WITNESS, (copy, ackRequest) -> reply(copy, leaderAck(ackRequest)));
  }

  /** Gives an update that has every commit which was acknowledged before this call. */
  CompletableFuture<CopyUpdate> ask(String leader, List<String> members, ReadIndexRequest request) {
    String witness = chooseWitness(leader, members);
    if (leader.isEmpty() || witness.isEmpty()) {
      return failedFuture(Code.UNAVAILABLE.because("this host knows nobody to ask"));
    }
    QuickReadIndexRequest asked =
        QuickReadIndexRequest.newBuilder().setRequest(request).setWitness(witness).build();
    WitnessRequest ackRequest =
        WitnessRequest.newBuilder()
            .setShard(request.getRoute().getShard())
            .setLeader(leader)
            .build();
    CompletableFuture<CopyUpdate> update =
        network
            .call(leader, ReadCalls.ASK_QUICKLY, asked, TIMEOUT)
            .thenCombine(askWitness(witness, ackRequest), QuickReadIndex::check);
    network.flush(leader);
    network.flush(witness);
    return update;
  }

  private CompletableFuture<LeaderAck> askWitness(String witness, WitnessRequest ackRequest) {
    return network
        .call(witness, ReadCalls.ASK_WITNESS, ackRequest, TIMEOUT)
        .whenComplete((_, thrown) -> {
          if (thrown != null && doubted.add(witness)) {
            context.loop().schedule(DOUBT, () -> doubted.remove(witness));
          }
        });
  }

  private static CopyUpdate check(QuickReadIndexReply answer, LeaderAck ack) {
    if (!Replica.meets(ack, answer.getNeeded())) {
      throw Code.UNAVAILABLE.because("the witness does not follow that leader");
    }
    return answer.getUpdate();
  }

  private String chooseWitness(String leader, List<String> members) {
    if (members.contains(context.name())) {
      return context.name();
    }
    Topology topology = context.topology();
    List<String> near =
        members.stream()
            .filter(it -> !it.equals(leader) && !doubted.contains(it) && topology.isActive(it))
            .filter(it -> topology.siteIfFar(it, context.self()) == null)
            .toList();
    return near.isEmpty() ? "" : near.get(context.random().nextInt(near.size()));
  }

  private QuickReadIndexReply answer(String copy, QuickReadIndexRequest asked) {
    ReadIndexRequest request = asked.getRequest();
    HotDatabases led = host.leaderHere(request.getRoute().getShard(), request.getEra());
    if (led == null) {
      throw Code.UNAVAILABLE.because("this host does not lead the shard");
    }
    return led.answerQuickly(copy, asked);
  }

  private LeaderAck leaderAck(WitnessRequest ackRequest) {
    return host.leaderAck(ackRequest.getShard(), ackRequest.getLeader());
  }

  /** The reply leaves ahead of the queries that this turn will run. */
  private <A> CompletableFuture<A> reply(String copy, A answer) {
    context.loop().execute(() -> network.flush(copy));
    return completedFuture(answer);
  }
}
