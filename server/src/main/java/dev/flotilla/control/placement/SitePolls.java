package dev.flotilla.control.placement;

import com.google.common.collect.Multimaps;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.placer.SiteSummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Asks every host one question, through one host of each site, which is its speaker. */
public final class SitePolls {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final HostPoll question;

  /** By site, the first of the hosts that answered the last poll. */
  private final Map<String, String> speakers = new HashMap<>();

  public SitePolls(NodeContext context, HostPoll question) {
    this.context = context;
    this.question = question;
  }

  /** Passes each answer on as it comes, and completes after the last. It never fails. */
  public CompletableFuture<Void> take(Consumer<HostSummary> onAnswer) {
    return Futures.all(
        Multimaps.index(context.topology().with(Role.HOST), Node::site).asMap().entrySet().stream()
            .map(site ->
                callSite(
                    site.getKey(), site.getValue().stream().map(Node::name).toList(), onAnswer))
            .toList());
  }

  /** A host that its site's speaker could not reach is asked directly, as all are if that fails. */
  private CompletableFuture<Void> callSite(
      String site, List<String> hosts, Consumer<HostSummary> onAnswer) {
    String last = speakers.getOrDefault(site, "");
    String speaker = hosts.contains(last) ? last : hosts.getFirst();
    Set<String> answered = new HashSet<>();
    Consumer<HostSummary> note = onAnswer.andThen(answer -> answered.add(answer.getHost()));
    return call(speaker, hosts, note)
        .thenCompose(_ ->
            Futures.all(
                hosts.stream()
                    .filter(host -> !host.equals(speaker) && !answered.contains(host))
                    .map(host -> call(host, List.of(), note))
                    .toList()))
        .thenRun(() ->
            speakers.put(site, hosts.stream().filter(answered::contains).findFirst().orElse("")));
  }

  private CompletableFuture<Void> call(
      String host, List<String> others, Consumer<HostSummary> onAnswer) {
    HostPoll call =
        question.toBuilder().addAllHosts(others).setWallMillis(context.loop().wallMillis()).build();
    return context
        .network()
        .call(host, FleetCalls.POLL_HOSTS, call, TIMEOUT)
        .exceptionally(_ -> SiteSummary.getDefaultInstance())
        .thenAccept(site -> site.getHostsList().forEach(onAnswer));
  }
}
