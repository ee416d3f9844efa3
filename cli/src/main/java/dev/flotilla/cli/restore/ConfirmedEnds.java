package dev.flotilla.cli.restore;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.restore.Present;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.client.Reply;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Position;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds out from a fleet's status how far each of its logs may have been confirmed. */
final class ConfirmedEnds {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A failover is over by then. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Set<String> TAKING_PART = Set.of("leader", "follower");
  private static final Optional<Position> NOTHING = Optional.of(Position.getDefaultInstance());

  private final Supplier<JsonNode> fleet;
  private final boolean mayBeDown;
  private JsonNode status;

  private ConfirmedEnds(Supplier<JsonNode> fleet, JsonNode status, boolean mayBeDown) {
    this.fleet = fleet;
    this.status = status;
    this.mayBeDown = mayBeDown;
  }

  /** Of a fleet that must be up, though with {@code mayBeDown} its shards need not. */
  static ConfirmedEnds askedOf(ManagementClient admin, boolean mayBeDown) {
    ManagementClient call = admin.at("status");
    return new ConfirmedEnds(call::get, call.get(), mayBeDown);
  }

  /**
   * The present of the fleet that writes a backup. That is the one in the target's folder, or else
   * the one at its URL.
   *
   * @param mayBeDown the backup's end will do for a fleet or a shard that is down
   */
  static Present present(Backup backup, Target target, String adminToken, boolean mayBeDown) {
    String absence = "fleet does not answer";
    boolean isRefused = false;
    for (Target candidate : target.folderFirst()) {
      try {
        ManagementClient call =
            (candidate.isOperator() ? candidate.admin() : candidate.adminWith(adminToken))
                .at("status");
        JsonNode status = call.get();
        JsonNode claimed = status.path("backed_up_as_of");
        if (!claimed.isTextual()
            || !Present.isOfAnotherFleet(backup, Instant.parse(claimed.asText()))) {
          return new Present(backup, new ConfirmedEnds(call::get, status, mayBeDown)::of);
        }
        absence = "fleet that answers has another backup";
      } catch (Reply.FailedException e) {
        isRefused |= e.reply().status() > Reply.NOT_SENT;
      } catch (IOException | IllegalArgumentException _) {
        // No edge of it answers.
      }
    }
    if (!mayBeDown) {
      throw endUnknown("the " + (isRefused ? "fleet does not give its status" : absence));
    }
    if (isRefused) {
      return new Present(backup, _ -> Optional.empty());
    }
    System.err.printf("The %s, so this goes only as far as the backup does.%n", absence);
    return new Present(backup, _ -> NOTHING);
  }

  private static Failure endUnknown(String cause) {
    return Code.UNAVAILABLE.because(
        cause + ", so the backup may lack confirmed writes; --accept-older takes what it has");
  }

  Optional<Position> of(int log) {
    if (log == BackupCalls.CATALOG_LOG) {
      return Optional.of(ofCatalog(status));
    }
    for (long polls = PATIENCE.dividedBy(POLL); ofShard(log, status).isEmpty(); polls--) {
      if (polls == 0) {
        if (!mayBeDown) {
          throw endUnknown("shard " + log + " has no leader");
        }
        return Optional.of(ofShardThatIsDown(log));
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
      status = fleet.get();
    }
    return ofShard(log, status);
  }

  /** A shard may have had an entry from a routing replica that is out of reach. */
  static Position ofCatalog(JsonNode status) {
    Stream<JsonNode> replicas = status.path("shards").valueStream().flatMap(it -> replicas(it));
    return Point.position(
        0, Math.max(status.path("feed_sequence").asLong(), highest(replicas, "feed_cursor")));
  }

  /**
   * Empty unless most members are still in their leader's term, since another leader could then
   * have confirmed more. A new leader may not have applied all yet, but any entry of its term comes
   * after what its predecessors confirmed.
   */
  static Optional<Position> ofShard(int number, JsonNode status) {
    JsonNode shard = shard(number, status);
    List<JsonNode> members = shard.path("members").valueStream().toList();
    return replicas(shard)
        .filter(it -> it.path("node").equals(shard.path("leader")))
        .filter(leader ->
            2
                    * replicas(shard)
                        .filter(it -> members.contains(it.path("node")))
                        .filter(it -> TAKING_PART.contains(it.path("role").asText()))
                        .filter(it -> it.path("term").equals(leader.path("term")))
                        .count()
                > members.size())
        .map(it -> Point.position(it.path("term").asLong(), it.path("applied_index").asLong()))
        .findAny();
  }

  /** The backup must at least have what the members in reach know to be committed. */
  private Position ofShardThatIsDown(int number) {
    System.err.printf(
        "Shard %s has no leader, so this goes only as far as its backup does.%n", number);
    return Point.position(0, highest(replicas(shard(number, status)), "applied_index"));
  }

  private static JsonNode shard(int number, JsonNode status) {
    return status
        .path("shards")
        .valueStream()
        .filter(it -> it.path("shard").asInt() == number)
        .findAny()
        .orElseGet(ManagementClient::object);
  }

  private static Stream<JsonNode> replicas(JsonNode shard) {
    return shard.path("replicas").valueStream();
  }

  private static long highest(Stream<JsonNode> replicas, String field) {
    return replicas.mapToLong(it -> it.path(field).asLong()).max().orElse(0);
  }
}
