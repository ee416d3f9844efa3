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
import dev.flotilla.wire.read.News;
import dev.flotilla.wire.read.Question;
import dev.flotilla.wire.read.QuickNews;
import dev.flotilla.wire.read.QuickQuestion;
import dev.flotilla.wire.read.Summons;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a leader and one of its followers at the same time, and answers such questions. A plain one
 * waits for two turns of the leader's loop and one of a follower's, which are long on busy hosts.
 * These wait for part of one, and cost more packets.
 */
final class QuickQuestions {
  /** Unless a later question has been answered, its reads then get a plain one. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  /** A witness that hangs holds a crowd up each time that it is tried. */
  private static final Duration DOUBT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final Network network;
  private final ReadHost host;
  private final Set<String> doubted = new HashSet<>();

  QuickQuestions(NodeContext context, ReadHost host) {
    this.context = context;
    this.network = context.network();
    this.host = host;
  }

  void serve() {
    network.serve(ReadCalls.ASK_QUICKLY, (copy, asked) -> reply(copy, answer(copy, asked)));
    network.serve(ReadCalls.SUMMON, (copy, summons) -> reply(copy, leaderAck(summons)));
  }

  /** Gives news that has every commit which was acknowledged before this call. */
  CompletableFuture<News> ask(String leader, List<String> members, Question question) {
    String witness = chooseWitness(leader, members);
    if (leader.isEmpty() || witness.isEmpty()) {
      return failedFuture(Code.UNAVAILABLE.because("this host knows nobody to ask"));
    }
    QuickQuestion asked =
        QuickQuestion.newBuilder().setQuestion(question).setWitness(witness).build();
    Summons summons =
        Summons.newBuilder().setShard(question.getRoute().getShard()).setLeader(leader).build();
    CompletableFuture<News> news =
        network
            .call(leader, ReadCalls.ASK_QUICKLY, asked, TIMEOUT)
            .thenCombine(summon(witness, summons), QuickQuestions::check);
    network.flush(leader);
    network.flush(witness);
    return news;
  }

  private CompletableFuture<LeaderAck> summon(String witness, Summons summons) {
    return network
        .call(witness, ReadCalls.SUMMON, summons, TIMEOUT)
        .whenComplete((_, thrown) -> {
          if (thrown != null && doubted.add(witness)) {
            context.loop().schedule(DOUBT, () -> doubted.remove(witness));
          }
        });
  }

  private static News check(QuickNews answer, LeaderAck ack) {
    if (!Replica.meets(ack, answer.getNeeded())) {
      throw Code.UNAVAILABLE.because("the witness does not follow that leader");
    }
    return answer.getNews();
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

  private QuickNews answer(String copy, QuickQuestion asked) {
    Question question = asked.getQuestion();
    HotDatabases led = host.leaderHere(question.getRoute().getShard(), question.getEra());
    if (led == null) {
      throw Code.UNAVAILABLE.because("this host does not lead the shard");
    }
    return led.answerQuickly(copy, asked);
  }

  private LeaderAck leaderAck(Summons summons) {
    return host.leaderAck(summons.getShard(), summons.getLeader());
  }

  /** It leaves ahead of the queries that this turn will run. */
  private <A> CompletableFuture<A> reply(String copy, A answer) {
    context.loop().execute(() -> network.flush(copy));
    return completedFuture(answer);
  }
}
