package dev.flotilla.backup.upload;

import com.google.protobuf.Empty;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.blob.MountPoint;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.wire.status.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the fleet's folder in each place of a backup that is a shared disk. A control node with an
 * empty disk cannot tell a new place from an unmounted one, so it asks whether a host has met it.
 */
public final class BackupFolders {
  private static final Logger LOG = LoggerFactory.getLogger(BackupFolders.class);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final Threads threads;
  private final List<MountPoint> places;
  private final NodePoll poll;

  public BackupFolders(NodeContext context, Threads threads, List<MountPoint> places) {
    this.context = context;
    this.threads = threads;
    this.places = places;
    this.poll = new NodePoll(context.network());
  }

  public void start() {
    for (MountPoint place : places) {
      threads.execute(() -> {
        while (!tryToMeet(place)) {
          threads.sleep(PAUSE);
        }
      });
    }
  }

  public void describe(NodeStatus.Builder status) {
    places.stream().filter(MountPoint::isMet).forEach(it -> status.addBackupFolders(it.folder()));
  }

  private boolean tryToMeet(MountPoint place) {
    try {
      if (!place.isMet() && !place.look() && context.self().has(Role.CONTROL) && isNew(place)) {
        place.make();
        return place.look();
      }
    } catch (IOException e) {
      LOG.debug("Cannot reach {}: {}", place.folder(), e.toString());
    }
    return place.isMet();
  }

  /** Most hosts must answer, and none may have met it. */
  private boolean isNew(MountPoint place) {
    LoopCalls onLoop = new LoopCalls(context.loop(), threads);
    List<String> hosts =
        onLoop.get(
            () -> context.topology().with(Role.HOST).stream().map(Topology.Node::name).toList());
    Collection<NodeStatus> answers =
        onLoop
            .await(() -> poll.ask(hosts, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT))
            .values();
    return 2 * answers.size() > hosts.size()
        && answers.stream().noneMatch(it -> it.getBackupFoldersList().contains(place.folder()));
  }
}
