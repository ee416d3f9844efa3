package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.flotilla.cli.fleet.KubernetesApi.Kind;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.restore.FleetRestore;
import dev.flotilla.cli.restore.ShardRestores;
import dev.flotilla.client.Reply;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The Helm chart's two jobs. Either may be cut short at any point, and run again. */
@Command(name = "chart", hidden = true, description = "The jobs of the Helm chart.")
final class ChartCommand {
  private static final Duration POLL = Duration.ofMillis(500);

  /** In the operator's folder, while a restored fleet's shards have yet to be loaded. */
  private static final String RESTORING = "restoring-shards";

  /** Gives what is still awaited, if anything. */
  private interface Progress {
    Optional<String> make() throws IOException, InterruptedException;
  }

  @Command(name = "prepare", description = "Write the Secrets, add new nodes, and drain old ones.")
  void prepare(
      @Parameters(paramLabel = "TOPOLOGY", description = "A JSON file of nodes and settings.")
          Path topology,
      @Option(names = "--release", required = true, description = "Helm's release.") String release,
      @Option(names = "--restore-from", description = "The Secret of a lost fleet.")
          @Nullable String lostSecret,
      @Option(names = "--accept-older", description = FleetRestore.ACCEPT_OLDER)
          boolean acceptOlder,
      @Mixin Target target)
      throws IOException, InterruptedException {
    FleetSecrets secrets = load(release, target);
    if (lostSecret != null) {
      restoreCatalog(lostSecret, topology, secrets, acceptOlder);
    }
    FleetFile earlier = secrets.folder().read();
    FleetFile wanted = FleetFolder.revise(earlier, topology);
    FleetFile fleet = earlier == null ? wanted : withLeavers(wanted, earlier);
    FleetChange.checkSameTls(requireNonNullElse(earlier, fleet), fleet);
    // Settings must be able to change while the fleet is down, since they may be why it is.
    if (earlier == null
        || (FleetCommand.haveSameNodes(earlier, fleet)
            && !secrets.folder().unfinishedApply().exists())) {
      secrets.folder().write(fleet);
    } else {
      try {
        var _ = new FleetChange(target.admin(), secrets.folder(), earlier, fleet).apply();
      } catch (IOException | RuntimeException e) {
        secrets.saveOwn(earlier); // With its note of what may have been changed.
        throw e;
      }
    }
    secrets.saveOwn(fleet);
    secrets.saveNodes(fleet);
    if (fleet.nodes().stream().anyMatch(NodeEntry::drains)) {
      await(() -> stillDraining(fleet, status(target)));
    }
  }

  @Command(name = "finish", description = "Forget drained nodes, and replace old pods in turn.")
  void finish(
      @Option(names = "--release", required = true, description = "Helm's release.") String release,
      @Mixin Target target)
      throws IOException, InterruptedException {
    FleetSecrets secrets = load(release, target);
    KubernetesApi api = secrets.api();
    if (FileChecks.exists(target.dir().resolve(RESTORING))) {
      restoreShards(secrets, target);
    }
    String selector = "app.kubernetes.io/instance=" + release + "," + Rollout.NODE_LABEL;
    await(() ->
        switch (Rollout.next(
            api.list(Kind.STATEFUL_SET, selector), api.list(Kind.POD, selector), status(target))) {
          case Rollout.Replace(String pod) -> {
            api.delete(Kind.POD, pod);
            yield Optional.of("replacing " + pod);
          }
          case Rollout.Wait(String reason) -> Optional.of(reason);
          case Rollout.Done _ -> Optional.empty();
        });
    FleetFile fleet = requireNonNull(secrets.folder().read());
    List<NodeEntry> leavers = fleet.nodes().stream().filter(NodeEntry::drains).toList();
    if (!leavers.isEmpty()) {
      // The others refuse a forgotten edge, so it must first have answered its last client.
      await(() ->
          api.list(Kind.POD, selector).stream()
              .map(Rollout::nodeOf)
              .filter(name -> namesOf(leavers).contains(name))
              .findFirst()
              .map(name -> name + " is stopping"));
      forget(leavers, fleet, secrets, target);
    }
  }

  /** It does nothing once the release has a fleet of its own, so the value may stay set. */
  private static void restoreCatalog(
      String lostSecret, Path topology, FleetSecrets secrets, boolean acceptOlder)
      throws IOException, InterruptedException {
    FleetFolder from = new FleetFolder(Files.createTempDirectory("lost"));
    secrets.copy(lostSecret, from);
    FleetFile lost = from.read();
    FleetFile own = secrets.folder().read();
    if (own != null) {
      checkArgument(
          lost == null || !lost.id().equals(own.id()),
          "%s is this release's own fleet; delete its Secrets and claims, or restore it under"
              + " another name",
          lostSecret);
      return;
    }
    checkArgument(lost != null, "the Secret %s has no %s", lostSecret, FleetFile.NAME);
    secrets.folder().restore(topology, from.dir(), acceptOlder);
    PrivateFiles.write(secrets.folder().dir().resolve(RESTORING), new byte[0]);
  }

  private static void restoreShards(FleetSecrets secrets, Target target)
      throws IOException, InterruptedException {
    FleetFile fleet = requireNonNull(secrets.folder().read());
    await(() ->
        status(target).hasNonNull("sequencer")
            ? Optional.empty()
            : Optional.of("the nodes are starting"));
    try {
      ShardRestores restores =
          new ShardRestores(target.admin(), target.dir(), /* acceptOlder= */ false);
      restores.restoreAll();
      restores.recoverDeleted();
      Files.delete(target.dir().resolve(RESTORING));
    } finally {
      secrets.saveOwn(fleet); // With the databases that have been recovered.
    }
  }

  /** The fleet forgets only a drained node, so no volume that it needs is deleted. */
  private static void forget(
      List<NodeEntry> leavers, FleetFile fleet, FleetSecrets secrets, Target target)
      throws IOException, InterruptedException {
    FleetFile rest =
        fleet.withNodes(fleet.nodes().stream().filter(node -> !node.drains()).toList());
    var _ = new FleetChange(target.admin(), secrets.folder(), fleet, rest).apply();
    for (NodeEntry node : leavers) {
      secrets.api().delete(Kind.CLAIM, secrets.nameOf(node) + "-data");
      secrets.api().delete(Kind.CLAIM, secrets.nameOf(node) + "-mark");
      secrets.api().delete(Kind.SECRET, secrets.nameOf(node));
      System.out.println(node.name() + " is forgotten");
    }
    secrets.saveOwn(rest);
    secrets.saveNodes(rest);
  }

  private static FleetSecrets load(String release, Target target)
      throws IOException, InterruptedException {
    FleetSecrets secrets =
        new FleetSecrets(new KubernetesApi(), release, new FleetFolder(target.dir()));
    secrets.load();
    return secrets;
  }

  /** New pods start only after the drain, which might need them. So one upgrade cannot do both. */
  private static FleetFile withLeavers(FleetFile wanted, FleetFile earlier) {
    Set<String> staying = namesOf(wanted.nodes());
    List<NodeEntry> leavers =
        earlier.nodes().stream().filter(node -> !staying.contains(node.name())).toList();
    checkArgument(
        leavers.isEmpty() || namesOf(earlier.nodes()).containsAll(staying),
        "add nodes in one upgrade, and remove %s in another.\nNothing was changed.",
        namesOf(leavers));
    return wanted.withNodes(
        Stream.concat(wanted.nodes().stream(), leavers.stream().map(NodeEntry::draining)).toList());
  }

  private static Set<String> namesOf(List<NodeEntry> nodes) {
    return nodes.stream().map(NodeEntry::name).collect(toSet());
  }

  private static Optional<String> stillDraining(FleetFile fleet, JsonNode status) {
    if (status.isMissingNode()) {
      return Optional.of("no edge gives the status");
    }
    Set<String> leavers = namesOf(fleet.nodes().stream().filter(NodeEntry::drains).toList());
    return status
        .path("nodes")
        .valueStream()
        .filter(node ->
            leavers.contains(node.path("name").asText())
                && (!node.path("state").asText().equals("drained")
                    || node.path("has_set_aside").asBoolean()))
        .findFirst()
        .map(node ->
            node.path("name").asText()
                + (node.path("has_set_aside").asBoolean()
                    ? " has set copies aside; salvage and delete them, since its volume is to go"
                    : " is draining"));
  }

  /** A missing node if no edge gives it. */
  private static JsonNode status(Target target) {
    try {
      return target.admin().at("status").within(Duration.ofSeconds(10)).get();
    } catch (IOException | Reply.FailedException _) {
      target.leaveEdge();
      return MissingNode.getInstance();
    }
  }

  /** It has no limit of its own, since a drain takes as long as its data needs. */
  private static void await(Progress progress) throws InterruptedException {
    for (String last = ""; ; Thread.sleep(POLL)) {
      Optional<String> awaited;
      try {
        awaited = progress.make();
      } catch (IOException e) {
        awaited = Optional.of(e.toString());
      }
      if (awaited.isEmpty()) {
        return;
      }
      if (!awaited.get().equals(last)) {
        last = awaited.get();
        System.out.println(last);
      }
    }
  }
}
